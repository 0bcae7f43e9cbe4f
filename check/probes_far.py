"""Probes of far partners, and of a chair's deadline: docs/far-partners.md. Each needs three idle cores."""
import re
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from basics import text_of
from browser import Chromium, Tab, guest_link
from far_call import Call, Line, Member, Page
from probes_doors import FLAGS, NAME, prepare
from probes_rooms import divide, on_a_disk, readable
from room import Room, given, need, probe, soon
from voices import seconds_of_sound


def gather(r: Room, hosts: str = "bc", talkers: str = "a", flags: tuple[str, ...] = ()) -> Call:
    """The chair, a, is 40 ms from the hosts there and back, and d is beside them. Neither takes guests."""
    call, line = Call(r), Line(r, 1, 40)
    r["a"].ip, r["a"].prefix = line.ip, line.inside
    r.convene(f"a{hosts}d", flags=lambda name: flags if name in hosts else ["--guests", "0"])
    call.add(*(Member(r, name, name in talkers) for name in "ad"))
    return call


def arrive(r: Room, call: Call, name: str, line: Line | None = None, extension_ms: int = 0) -> Page:
    call.add(page := Page(r, name, line).join(guest_link(r.invite("b")), name))
    r["a"].id_of(name)
    if extension_ms:
        page.extend(extension_ms)
    page.go_on_air()
    return page


def is_labelled(call: Call, name: str, **wanted_ms: int) -> None:
    def labels() -> dict[str, int]:
        for party in call.parties.values():
            party.collect()
        return {viewer: call.parties[viewer].shown[-1].labels.get(name, 0) for viewer in wanted_ms}

    need(soon(lambda: labels() == wanted_ms, 20), f"{name} is labelled {labels()}, and not {wanted_ms}")


@probe
def far_partner(r: Room) -> None:
    """One at 230 ms and a near guest, through a kill, a pause, cuts, a restart, a reload and a longer path."""
    call, line = gather(r), Line(r, 2, 230)
    near, far = arrive(r, call, "Near"), arrive(r, call, "Faro", line)
    everybody = ["a", "d", "Near", "Faro"]
    far.use("button", "Be a far partner", "0")
    call.expect("unasked", everybody[:3])
    need(not any(view.labels for party in call.parties.values() for view in party.shown) and
         not any(view.own_ms for page in (near, far) for view in page.shown), "somebody is a far partner unasked")
    far.press("Be a far partner")
    is_labelled(call, "Faro", a=450, d=450, Near=450)
    call.expect("chosen", everybody)
    for host in "bc":
        r.stop(host)
        call.expect(f"{host} is killed", everybody)
        r.start(host, "join").wait_for("admitted")
        time.sleep(5)
    r.send(signal.SIGSTOP, *"bc")
    time.sleep(0.6)
    r.send(signal.SIGCONT, *"bc")
    call.expect("the hosts were paused", everybody)
    heal = r.drop(*(f"ip {one} {r['b'].ip} ip {other} {{ 198.18.0.0/24, {r['a'].ip} }}"
                    for one, other in (("saddr", "daddr"), ("daddr", "saddr"))))
    call.expect("b is cut off", everybody)
    heal()
    line.stretch(1000)
    time.sleep(3)
    line.cut()
    time.sleep(3)
    line.stretch(230)
    call.expect("its line was long, and then cut", everybody)
    far.reload()
    far.go_on_air()
    r.stop("d")
    r.start("d", "join")
    call.expect("a reload, and a viewer's restart", everybody)
    is_labelled(call, "Faro", a=450, d=450, Near=450)
    far.extend(0)
    is_labelled(call, "Faro", a=0, d=0, Near=0)
    call.expect("ended", everybody[:3])
    need(not any("Near" in view.labels for view in call.parties["a"].shown), "the near guest is labelled")
    need({view.own_ms for name in "ad" for view in call.parties[name].shown} == {150}, "a member's deadline changes")
    call.judge()


@probe
def far_rooms(r: Room) -> None:
    """Two far partners, on both sides of a room's wall, as an interpreter and its listener, and in private."""
    call = gather(r, talkers="ad")
    a, d = r["a"], r["d"]
    faro, lima = arrive(r, call, "Faro", Line(r, 2, 230), 300), arrive(r, call, "Lima", Line(r, 3, 300), 800)
    is_labelled(call, "Lima", a=950, Faro=1250)
    call.expect("together", ["a", "d", "Faro", "Lima"])
    divide(a, ["d", "Lima"])
    lima.use("#room-chip", "Room 1", "0")
    lima.go_on_air()
    call.expect("divided", ["a", "Faro"], ["d", "Lima"])
    lima.open("chat")
    lima.submit("#chat-text", "a secret of the room")
    need(soon(lambda: "secret of the room" in d.run("chat").stdout, 20), "a far partner's room lacks its message")
    for host in "bc":
        r.stop(host)
        a.must("chair", "assign", "Faro", "1" if host == "b" else "main")
        a.must("chair", "assign", "Lima", "main" if host == "b" else "1")
        outside, inside = (lima, faro) if host == "b" else (faro, lima)
        inside.use("#room-chip", "Room 1", "0")
        outside.use("#room-chip", "Main room", "0")
        for page in (faro, lima):
            page.go_on_air()
        call.expect(f"places change as {host} dies", ["a", outside.name], ["d", inside.name])
        r.start(host, "join").wait_for("admitted")
        time.sleep(5)
    a.must("chair", "recall")
    a.must("chair", "interpreter", "Lima", "Kreyòl")
    lima.use("#room-chip", "Interpreting", "0")
    lima.go_on_air()
    interpreted = time.time()
    faro.open("rooms")
    faro.use("#rooms-language", "", "0")
    faro.choose("#rooms-language", "Kreyòl")
    call.expect("Lima interprets for Faro", ["a", "d", "Faro", "Lima"], apart=[("Lima", "a"), ("Lima", "d")])
    need(d.run("whisper", "Faro", "hush one").returncode == 0, "a word to a far partner is not delivered")
    faro.open("words")
    faro.submit("#words-text", "hush two")
    need(soon(lambda: "hush two" in d.must("whisper"), 15), "a far partner's word does not come")
    need(not [sent for viewer, _, source, sent in call.pairs(interpreted) if source is lima and viewer is not faro
              and sent and sent.at > interpreted and "speech" in sent.stream], "the floor hears a far interpreter")
    outsiders = "".join(readable(r[name]) for name in "abc")
    need(not re.search("hush|secret", outsiders), "a member reads what is not theirs")
    need(not on_a_disk("hush ", *"abcd"), "a private word is on a disk")
    texts = {page: page.run("document.body.textContent") for page in (faro, lima)}
    given("hush one" in texts[faro], "the word is not shown")
    need("secret of the room" not in texts[faro] and not re.search("hush (one|two)", texts[lima]),
         "a far partner reads what is not theirs")
    call.judge()


@probe
def far_door(r: Room) -> None:
    """A far partner comes by a web door, first with UDP and then without, and the door crashes."""
    prepare(r)
    call, line = Call(r), Line(r, 2, 230)
    r.environment["SSL_CERT_FILE"] = str(Path("first.pem").resolve())
    a, _ = r.convene("ad", *FLAGS, flags=lambda name: ["--guests", "0"] * (name == "d"))
    call.add(Member(r, "d"), far := Page(r, "Faro", line, "--ignore-certificate-errors --no-proxy-server"))
    far.join(f"https://{NAME}/#{r.invitation}", "Faro")
    far.go_on_air()
    far.press("Be a far partner")
    call.expect("by UDP", ["d", "Faro"])
    r.drop(f"ip saddr {line.ip} meta l4proto udp", f"ip saddr {line.ip} tcp dport != 443")
    call.expect("by the door alone", ["d", "Faro"], within=40)
    r.drop(f"ip saddr {line.ip} numgen random mod 100 < 1")
    call.expect("with 1% loss", ["d", "Faro"])
    r.stop("a")
    r.start("a", "host", *FLAGS)
    call.expect("the door has crashed", ["d", "Faro"], within=40)
    divide(a, ["Faro"])
    far.use("#room-chip", "Room 1", "0")
    far.go_on_air()
    call.expect("alone in a room", ["d"], ["Faro"])
    call.judge()


def set_deadline(r: Room, call: Call, ms: int, order: Callable[[], object], nodes: str = "abcd") -> None:
    """Pages are held to a shorter one from 2 s after all those nodes have it."""
    call.deadlines.append((time.time(), max(ms, call.deadlines[-1][1])))
    order()
    deadlines = lambda: {r[name].status()["deadline_ms"] for name in nodes}
    need(soon(lambda: deadlines() == {ms}, 30), f"after an order for {ms} ms, nodes have {deadlines()}")
    call.deadlines.append((time.time() + 2, ms))


@probe
def chairs_deadline(r: Room) -> None:
    """A chair, and then a far guest who chairs, change it, among cuts, crashes and an old folder."""
    call = gather(r)
    a, d = r["a"], r["d"]
    near, far = arrive(r, call, "Near"), arrive(r, call, "Faro", Line(r, 2, 230), 300)
    everybody = ["a", "d", "Near", "Faro"]
    for ms in ("19", "2001", "0", "-5", "soon", "1e3", "350.5", ""):
        code, _, errors = a.run("chair", "deadline", ms)
        need(code in (1, 2) and errors.strip(), f"a deadline of {ms!r} exits {code}")
    need(not any(a.do("deadline", ms=ms)[0] for ms in (19, 2001, "350", None, 1 << 40)), "the API takes a bad deadline")
    need(d.run("chair", "deadline", "900").returncode and not near.has("button", "Chair"), "anybody can set it")
    r.back_up("d")
    set_deadline(r, call, 700, lambda: a.must("chair", "deadline", "700"))
    is_labelled(call, "Faro", a=1000, d=1000, Near=1000)
    call.expect("700 ms", everybody)
    r.restore("d")
    r.stop(*"bc")
    for name in "bcd":
        r.start(name, "join")
    set_deadline(r, call, 700, lambda: None)
    call.expect("restarts, and an old folder", everybody)
    a.must("chair", "appoint", "Faro")
    far.open("chair")
    heal = r.sever("d")
    set_deadline(r, call, 120, lambda: far.submit("#meeting-deadline", "120"), "abc")
    heal()
    set_deadline(r, call, 120, lambda: None)
    is_labelled(call, "Faro", a=420, d=420, Near=420)
    call.expect("a guest's 120 ms, across a cut", everybody)
    r.stop(*"abcd")
    r.start("a", "host", "--guests", "0")
    need(soon(lambda: a.status()["deadline_ms"] == 120), "the deadline does not outlast a crash of all")
    for name in "bcd":
        r.start(name, "join", *["--guests", "0"] * (name == "d"))
    r.start("e", "join", r.invitation, "--guests", "0")
    set_deadline(r, call, 120, lambda: None, "abcde")
    call.expect("all have crashed", everybody, within=40)
    call.judge()


@probe
def first_deadline(r: Room) -> None:
    """What is chosen on the start page holds for a newcomer, and after both have crashed."""
    r["a"].launch("start", page=True)
    tab = Tab(Chromium(r, "a"))
    tab.call("Page.navigate", url=r["a"].page())
    given(soon(lambda: tab.run("window.deadline && document.readyState == 'complete'"), 30), "no start page")
    tab.choose("#deadline", 350)
    tab.submit("#title", "Daily call")
    given(soon(lambda: not r["a"].run("invite").returncode, 30), "no meeting starts")
    r.start("b", "join", r.invite("a")).wait_for("admitted")
    for when in ("at first", "after a crash"):
        deadlines = [r[name].status()["deadline_ms"] for name in "ab"]
        need(deadlines == [350, 350], f"{when}, the deadlines are {deadlines}")
        r.stop(*"ab")
        r.start("a", "host")
        r.start("b", "join")


@probe
def far_recorded(r: Room) -> None:
    """A recorder and a speech engine get all that the furthest partner says, across changes of the deadline."""
    call = gather(r, talkers="")
    a, d = r["a"], r["d"]
    far = arrive(r, call, "Faro", Line(r, 2, 230), 800)
    call.expect("before", ["d", "Faro"])
    far.press("Mute")
    a.must("chair", "captioner", "d")
    engine = d.spawn("engine.txt", "caption", "--engine", "wc -c")
    recorder = d.spawn("recorder.txt", "record", "call.mp4", "--height", "360")
    described = d.spawn("watch.txt", "watch", "Faro", "--speech", "6006", stdout=subprocess.PIPE)
    copying = "ffmpeg -protocol_whitelist pipe,udp,rtp -f sdp -i - -ac 1 -flush_packets 1 heard.wav"
    copier = r.launch("watch.txt", *copying.split(), stdin=described.stdout)
    given(soon(lambda: a.view().get("recording") and "Writing captions" in text_of("engine.txt")), "they do not start")
    time.sleep(3)
    began = time.time()
    far.press("Unmute")
    for ms in (150, 2000, 150, 600):
        set_deadline(r, call, ms, lambda: a.must("chair", "deadline", str(ms)))
        time.sleep(6)
    far.press("Mute")
    time.sleep(6)
    for program in (recorder, engine):
        program.send_signal(signal.SIGINT)
    copier.kill()
    code, _ = recorder.wait(60), engine.wait(60)
    heard = sum("speech" in sent.stream for viewer, _, _, sent in call.pairs(began) if sent and viewer.name == "d") / 50
    said = sum(each.at > began and "speech" in each.stream for each in far.sent) / 50
    kept, (verdict, lines, _) = seconds_of_sound("call.mp4"), a.transcript()
    captioned = sum(int(line) for line in lines if line.isdigit()) / 32000
    loud = seconds_of_sound("heard.wav")  # the browser takes some of it for noise
    seen = (f"of {said} s, {heard} s are heard and {captioned:.1f} s captioned with exit {verdict}; "
            f"of {loud} s that are loud, {kept} s are recorded with exit {code}")
    print(f"  {seen}", *text_of("recorder.txt").splitlines()[1:], sep="\n  ", flush=True)
    is_doubted = verdict or re.search("speech|microphone", text_of("recorder.txt"))
    given(said > 20 and loud > 10, "little was said")
    need(heard > 0.98 * said, seen)
    need(kept > loud - 1 and captioned > heard - 0.5 and (heard < said or not is_doubted), seen)
    call.judge()


@probe
def far_member(r: Room) -> None:
    """A member who is too far away saves the far partner's page, leaves, and opens it."""
    call, line = gather(r, hosts="b"), Line(r, 2, 400)
    r["f"].ip, r["f"].prefix = line.ip, line.inside
    r.start("f", "join", r.invitation, "--guests", "0", page=True)
    far = Page(r, "Faro", line)
    far.join(r["f"].page(), "Faro").press("Save the far partner")
    name, page = far.browser.take_download() or ("", b"")
    need(page, "no page is saved")
    need("extension_ms" not in r["a"].must("chair", "show", "--json"), "a member is a far partner unasked")
    r["f"].leave()
    Path(name).write_bytes(page)
    call.add(far.join(Path(name).resolve().as_uri(), "Faro"))
    far.press("Be a far partner")
    far.go_on_air()
    is_labelled(call, "Faro", a=750)
    call.expect("as a far partner", ["a", "d", "Faro"])
    call.judge()
