"""Probes of links, orders, chat, feeds and old folders."""
import calendar
import contextlib
import glob
import json
import re
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

import wire
from room import PROGRAM, given, need, probe, soon


@probe
def standing(r):
    r.gather("bcd")
    given(r.run("b", "chat", "yesterday")[0] == 0 and r.chair("a", "appoint", "b") and r.chair("a", "mute", "c"), "orders")
    time.sleep(1)
    r.stop(*"abcd", how=signal.SIGINT)
    r.start("a", "host")
    r.start("e", "join", r.invitation)
    for name in "bcd":
        r.start(name, "join")
    need(r.stands("e", "admitted"), "yesterday's link does not let a newcomer in")
    need(soon(lambda: (r.flagged("e", "chair"), r.flagged("e", "muted"), r.view("e")["title"]) == (["a", "b"], ["c"], "call")), "yesterday's orders are gone")
    need(soon(lambda: r.chat("e") == ["yesterday"]), "yesterday's chat is gone")
    need(soon(lambda: sorted(row["name"] for row in r.visits("e") if row["left"]) == list("abcd")), f"yesterday's visits are {r.visits('e')}")
    need("call" in r.run("a", "meetings")[1], "`meetings` does not list it")


@probe
def host_gone(r):
    r.gather("bc")
    invitation = r.invite("b")
    r.stop("a")
    r.start("d", "join", invitation)
    need(r.stands("d", "admitted") and soon(lambda: {"b", "c"} <= set(r.flagged("d", "name"))), "nobody can join without the host")


@probe
def new_link(r):
    r.gather("bc")
    given(r.chair("a", "remove", "c"), "remove")
    link = re.search(r"tidemesh1_\S+", r.run("a", "chair", "new-link")[1])[0]
    time.sleep(1)
    need("tidemesh1_" not in r.run("b", "invite")[1], "a member can print the new link")
    r.stop("b")
    r.start("b", "join", r.invitation)
    r.start("d", "join", r.invitation)
    r.start("e", "join", link)
    need(r.stands("b", "admitted"), "the old link fails one who has been in")
    need(r.stands("d", "waiting"), "the old link does not lead a newcomer to the waiting room")
    need(r.stands("e", "admitted"), "the new link does not work")
    r.stop("c")
    r.start("c", "join", link)
    time.sleep(3)
    need(r.view("c")["standing"] == "removed" and "c" not in r.flagged("e", "name"), "a removed key came back by the new link")


@probe
def waiting_room(r):
    r.gather("b")
    given(r.run("b", "chat", "secret")[0] == 0 and r.chair("a", "door", "waiting-room"), "door")
    time.sleep(1)
    r.start("c", "join", r.invitation)
    need(r.stands("c", "waiting") and soon(lambda: r.view("a")["waiting"]), "a newcomer does not wait")
    time.sleep(2)
    need(not r.chat("c") and not [row for row in r.visits("c") if row["name"] != "c"] and set(r.flagged("c", "name")) <= {"c"},
         "one who waits has the chat or the list of members")
    need(r.chair("a", "admit", "c", "--name", "Carol") and r.stands("c", "admitted") and soon(lambda: r.chat("c") == ["secret"]), "admit")
    with r.link("c") as link:
        link.send(wire.SET_NAME, b"Mallory")
        link.ask(wire.GET_STATUS, wire.STATUS)
    time.sleep(1.5)
    need(r.flagged("b", "vouched") == ["Carol"], f"the vouched name is {r.flagged('b', 'vouched')}")
    r.stop("c")
    given(r.chair("a", "door", "locked"), "door")
    time.sleep(1)
    r.start("c", "join")
    r.start("d", "join", r.invitation)
    need(r.stands("c", "admitted"), "a certificate does not open a locked door")
    need(r.stands("d", "locked_out"), "a locked door lets a newcomer in")


@probe
def not_a_chair(r):
    r.gather("bc")
    for order in (("mute", "c"), ("remove", "c"), ("door", "locked"), ("title", "x"), ("new-link",), ("appoint", "b"), ("export-key",)):
        need(not r.chair("b", *order), f"a plain member may {order[0]}")
    given(r.chair("a", "appoint", "b") and soon(lambda: r.view("b")["chair"]), "appoint")
    need(not r.chair("b", "appoint", "c") and not r.chair("b", "dismiss", "a"), "a chair may appoint or dismiss")
    r.chair("b", "remove", "a")
    time.sleep(1)
    need(r.view("a")["standing"] == "admitted", "a chair has removed a chair")
    r.stop("a")
    need(r.chair("b", "mute", "c") and soon(lambda: r.flagged("c", "muted") == ["c"]), "the deputy cannot chair without the organiser")


@probe
def dismissal(r):
    """A deputy mutes somebody and is dismissed, up to 100 times, while a fifth of the datagrams are lost. The mute must never lapse."""
    r.gather("bcde")
    given(r.chair("a", "appoint", "b") and soon(lambda: r.view("b")["chair"]), "appoint")
    rules = "table ip loss {\n chain in {\n type filter hook input priority 0; meta l4proto udp numgen random mod 10 < 2 drop\n }\n}\n"
    given(subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode == 0, "nft")
    try:
        muted = lambda: all(r.flagged(name, "muted") == ["c"] for name in "acde")
        for number in range(1, 101):
            given(r.chair("b", "unmute", "c") and soon(lambda: not any(r.flagged(name, "muted") for name in "acde")), "unmute")
            given(r.chair("b", "mute", "c") and soon(muted) and r.chair("a", "dismiss", "b"), "mute")
            until = time.monotonic() + 0.8
            need(all(muted() for _ in iter(lambda: time.monotonic() < until, False)), f"the mute lapsed at some node in dismissal {number}")
            given(soon(lambda: not r.view("b")["chair"]) and r.chair("a", "appoint", "b") and soon(lambda: r.view("b")["chair"]), "appoint")
    finally:
        subprocess.run("nft delete table ip loss", shell=True)


@probe
def organiser_key(r):
    r.gather("bc")
    need(not r.chair("a", "forget-key"), "the key can be forgotten before it is exported")
    key = r.run("a", "chair", "export-key")[1]
    need(r.run("b", "chair", "import-key", typed=key)[0] == 0, "import-key fails")
    r.stop("b")
    need(r.chair("a", "forget-key") and not r.view("a")["organiser"], "forget-key leaves the key")
    r.stop("a")
    r.start("a", "host")
    need(not r.view("a")["organiser"], "a forgotten key comes back after a restart")
    r.start("b", "join")
    need(r.stands("b", "admitted") and r.view("b")["organiser"], "an imported key does not survive kill -9")
    need(r.chair("b", "appoint", "c") and soon(lambda: "c" in r.flagged("a", "chair")), "the new organiser cannot appoint")


@probe
def mute_all(r):
    r.gather("bc")
    given(r.chair("a", "mute", "--all"), "mute")
    need(soon(lambda: r.flagged("c", "muted") == ["b", "c"]), "not all but the chairs are muted")
    need(r.chair("a", "unmute", "b") and soon(lambda: r.flagged("c", "muted") == ["c"]), "the later order does not win")
    r.start("d", "join", r.invitation)
    need(soon(lambda: r.flagged("b", "muted") == ["c", "d"]), "a newcomer is not muted")
    need(r.run("b", "hand")[0] == 0 and soon(lambda: r.view("a")["hands"]), "no hand goes up")
    need(r.chair("a", "lower-hand", "--all") and soon(lambda: not r.view("c")["hands"]), "hands are not lowered")


@probe
def places(r):
    r.gather("bcd")
    given(r.chair("a", "places", "2"), "places")
    with r.link("b") as b, r.link("c") as c, r.link("d") as d:
        for link in (b, c, d):
            link.ask(wire.SET_CAMERA, wire.TARGET, struct.pack("<?II", True, 100, 400))
            time.sleep(0.5)
        need(soon(lambda: r.flagged("a", "camera") == ["b", "c"] and len(r.view("a")["line"]) == 1), "the last camera does not wait in line")
        need(soon(lambda: json.loads(r.run("d", "status", "--json")[1])["target_kbps"] == 0), "a camera in the line has a target")
        need(r.chair("a", "camera", "d", "presenter") and soon(lambda: r.flagged("b", "camera") == ["b", "d"]), "a presenter does not take the last place")
        r.stop("b", how=signal.SIGINT)
        need(soon(lambda: r.flagged("a", "camera") == ["c", "d"]), "a free place does not go to the head of the line")


@probe
def delivered(r):
    r.gather("bc")
    code, said = r.run("a", "chat", "few")
    need(code == 0 and "delivered" in said, f"with two others, chat says {said!r}")
    r.stop(*"abc")
    for name in "bc":
        r.start(name, "join")
        need(soon(lambda: r.chat(name) == ["few"]), f"{name} had not saved a message that was shown as delivered")
        r.stop(name)


@probe
def sent(r):
    """Everybody is killed the moment that it says sent. Each of the three others must have it by itself."""
    r.gather("bcd")
    code, said = r.run("a", "chat", "safe")
    r.stop(*"abcd")
    need(code == 0 and "sent" in said, f"with three others, chat says {said!r}")
    for name in "bcd":
        r.start(name, "join")
        need(soon(lambda: r.chat(name) == ["safe"]), f"{name} had not saved a message that was shown as sent")
        r.stop(name)


@probe
def order_kept(r):
    """The chair is alone, so only its disk counts. It is killed as soon as the command has returned."""
    r.gather("")
    lost = 0
    for number in range(20):
        order = ["timeout", "30", PROGRAM, "chair", "title", f"title {number}", "--state", "a"]
        given(subprocess.call(order, env=r.environment) == 0, "title")  # With a timeout of its own, Python would poll.
        r.stop("a")
        r.start("a", "host")
        given(r.stands("a", "admitted"), "no restart")
        lost += r.view("a")["title"] != f"title {number}"
    need(not lost, f"{lost} of 20 orders that gave exit 0 were lost to kill -9")


@probe
def torn_log(r):
    r.gather("b")
    for number in range(10):
        given(r.run("a", "chat", f"message {number}")[0] == 0, "chat")
    r.stop(*"ab")
    log = Path(glob.glob("b/store/meeting-*.history")[0])
    data = log.read_bytes()
    given(b"message 4" in data and b"message 9" in data, "the log is not readable")
    log.write_bytes(data[:data.index(b"message 9")].replace(b"message 4", b"messagf 4"))
    wanted = [f"message {number}" for number in (0, 1, 2, 3, 5, 6, 7, 8)]
    r.start("b", "join")
    need(soon(lambda: r.chat("b") == wanted), f"with one record damaged and one torn, the chat is {r.chat('b')}")
    r.start("a", "host")
    need(soon(lambda: len(r.chat("b")) == 10), "the lost ones are not fetched again")
    time.sleep(1)
    r.stop(*"ab")
    r.start("b", "join")
    need(soon(lambda: len(r.chat("b")) == 10), "what was added after a torn record is lost")


@probe
def stale_departure(r):
    """A laptop sleeps for half a minute, takes part again, and later crashes and restarts."""
    r.gather("bc")
    r.nodes["c"].send_signal(signal.SIGSTOP)
    given(soon(lambda: any(row["name"] == "c" and row["left"] for row in r.visits("a")), 45), "c is never given up")
    r.nodes["c"].send_signal(signal.SIGCONT)
    woke = time.monotonic()
    given(soon(lambda: "c" in r.flagged("a", "name"), 45), "c does not come back")
    print(f"c was listed again {time.monotonic() - woke:.1f} s after it woke")
    time.sleep(20)
    given(r.run("c", "chat", "still here")[0] == 0, "chat")
    crashed = time.time()
    r.stop("c")
    r.start("c", "join")
    time.sleep(5)
    left = min((row for row in r.visits("a") if row["name"] == "c"), key=lambda row: row["arrived"])["left"]
    early = crashed - calendar.timegm(time.strptime(left, "%Y-%m-%dT%H:%M:%SZ")) if left else 0
    need(early < 3 or sum(row["name"] == "c" for row in r.visits("a")) > 2, f"the attendance says that c left {early:.0f} s before its last message")


def film(seconds):
    given(shutil.which("ffmpeg"), "no ffmpeg")
    subprocess.run(f"ffmpeg -v error -f lavfi -i testsrc=s=320x180:r=30:d={seconds} -c:v libvpx -deadline realtime -cpu-used -6 "
                   "-lag-in-frames 0 -b:v 200k -g 30 in.ivf", shell=True, check=True)


def ivf_frames(path):
    data, at = Path(path).read_bytes(), 32
    while at + 12 <= len(data):
        size = int.from_bytes(data[at:at + 4], "little")
        yield data[at + 12:at + 12 + size]
        at += 12 + size


@probe
def feed(r):
    film(6)
    r.gather("b")
    with open("in.ivf") as source, open("out.ivf", "w") as sink:
        watcher, sender = r.spawn("b", "watch", "a", "--ivf", stdout=sink), r.spawn("a", "publish", "--ivf", stdin=source)
    need(sender.wait(30) == 0, "publish fails")
    watcher.send_signal(signal.SIGINT)
    watcher.wait(10)
    sent, got = iter(ivf_frames("in.ivf")), list(ivf_frames("out.ivf"))
    need(len(got) >= 60 and all(frame in sent for frame in got), f"of {len(got)} frames, some are wrong or out of order")


@probe
def recording(r):
    film(12)
    r.gather("b")
    Path("taken.mp4").write_text("precious")
    need(r.run("b", "record", "taken.mp4")[0] != 0 and Path("taken.mp4").read_text() == "precious", "an existing file was replaced")
    with open("in.ivf") as source:
        r.spawn("a", "publish", "--ivf", stdin=source)
    recorder = r.spawn("b", "record", "call.mp4", "--height", "360")
    need(soon(lambda: r.flagged("a", "recording") == ["b"]), "the others are not told of the recording")
    time.sleep(6)
    recorder.kill()
    frames = subprocess.run("ffprobe -v error -select_streams v -show_entries frame=pts_time -of csv=p=0 call.mp4", shell=True, text=True, capture_output=True)
    seconds = max(map(float, re.findall(r"\d+\.\d+", frames.stdout)), default=0)
    need(seconds >= 4.5, f"after 6 s and kill -9 the file plays for {seconds:.1f} s")
    need(soon(lambda: not r.flagged("a", "recording")), "the recording's flag stays up")


@probe
def key_frames(r):
    r.gather("b")
    with r.link("a") as camera, r.link("a") as own, r.link("b") as viewer:
        source = camera.expect(wire.WELCOME)[1][2:34]
        camera.ask(wire.SET_CAMERA, wire.TARGET, struct.pack("<?II", True, 100, 400))
        for link in (own, viewer):
            link.ask(wire.WATCH, wire.WELCOME, b"\0" + source)
        for number in range(90):
            camera.send(wire.PUBLISH, struct.pack("<B?BBHqq", 0, True, 0, 0, 0, 0, wire.clock()) + b"x" * 500)
            camera.expect(wire.PUBLISHED, wire.REFUSED)
            time.sleep(1 / 30)
        with contextlib.suppress(TimeoutError):
            own.expect(wire.FRAME)
            camera.ask(wire.GET_STATUS, wire.STATUS)
            viewer.ask(6, wire.FRAME, source)
            return camera.expect(wire.KEY_WANTED)
        need(False, "a client does not get its own node's frames, or a request for a key frame does not arrive")


@probe
def settings(r):
    Path(".config/tidemesh").mkdir(parents=True)
    Path(".config/tidemesh/config.toml").write_text('name = "from the file"\ncap-kbps = 700\nport-mapping = false\npage = false\n')
    r.spawn("a", "host", "--cap-kbps", "900")
    given(soon(lambda: r.run("a", "status")[0] == 0), "no start")
    status = json.loads(r.run("a", "status", "--json")[1])
    need((status["name"], status["cap_kbps"]) == ("from the file", 900), "the file is not read, or wins over a flag")


# A node that comes back with an old folder, while the others are slow to answer.

@probe
def old_answers(r):
    r.gather("bcd")
    r.back_up("d")
    for number in range(5):
        given("sent" in r.run("a", "chat", f"message {number}")[1], "chat")
    r.start("e", "join", r.invitation)
    given(soon(lambda: len(r.visits("d")) == 5 and len(r.chat("d")) == 5), "d does not learn")
    r.restore("d")
    with r.delayed(*"abce"):
        r.start("d", "join")
        asked = [r.spawn("d", *words, stdout=subprocess.PIPE) for words in (("chat", "--json"), ("attendance",))]
    (chat, chat_code), (visits, visits_code) = ((process.communicate(timeout=30)[0].decode(), process.returncode) for process in asked)
    need((chat_code or len(chat.splitlines()) == 5) and (visits_code or '"e"' in visits),
         f"`chat` gives exit {chat_code} with {len(chat.splitlines())} of 5 confirmed messages; `attendance` gives exit {visits_code} "
         + ("with" if '"e"' in visits else "without") + " the last to join")


@probe
def old_chair(r):
    r.gather("bc")
    r.back_up("a")
    r.start("d", "join", r.invitation)
    given(r.stands("d", "admitted") and soon(lambda: "d" in r.flagged("a", "name")), "d does not join")
    time.sleep(2)
    r.restore("a")
    with r.delayed(*"bcd"):
        r.start("a", "host")
        with r.link("a") as link:
            answer = link.act({"do": "door", "door": "locked"})
    time.sleep(5)
    out = {name: r.view(name)["standing"] for name in "bcd" if r.view(name)["standing"] != "admitted"}
    need(not out, f"the order was {answer}, and {len(out)} of 3 who were in are now out: {out}")


@probe
def old_deputy(r):
    r.gather("bcd")
    given(r.chair("a", "appoint", "b") and soon(lambda: r.view("b")["chair"]), "appoint")
    r.back_up("b")
    given(r.chair("a", "dismiss", "b") and soon(lambda: not r.view("b")["chair"]), "dismiss")
    r.restore("b")
    with r.delayed(*"acd"):
        r.start("b", "join")
        with r.link("b") as link:
            answer = link.act({"do": "door", "door": "locked"})
    time.sleep(2)
    need(answer != "done", f"a dismissed chair's order is answered `done`, and the door is {r.view('a')['door']}")


@probe
def old_removed(r):
    """One who was removed, and one who had not heard of it, come back together. The second says something."""
    r.gather("bcd")
    r.back_up("c")
    r.stop("d")
    given(r.chair("a", "remove", "c") and r.stands("c", "removed"), "remove")
    time.sleep(1)
    r.restore("c")
    with r.delayed(*"ab"):
        r.start("d", "join")
        r.start("c", "join")
        with r.link("d") as link:
            for number in range(8):
                time.sleep(0.08)
                link.act({"do": "say", "text": f"said after the removal, {number}"})
    given(r.stands("c", "removed") and r.stands("d", "admitted"), "they do not catch up")
    time.sleep(1)
    got = max(len(r.chat("c")), sum(Path(log).read_bytes().count(b"said after") for log in glob.glob("c/store/meeting-*")))
    need(not got, f"the removed member has {got} of 8 messages that were said after its removal")
