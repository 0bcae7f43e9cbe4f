"""Probes with a real browser, as a guest or on a member's page."""
import re
import subprocess
import time
from pathlib import Path

from browser import ADDRESS, Browser
from probes_captions import all_have, transcript
from probes_disks import come_back, cut_power, with_disks
from probes_files import fetches, make
from probes_votes import all_count, ask
from room import Room, given, need, probe, soon
from storm import cut_off, dropping
from voices import Listener, Speaker


def gather(r: Room, hosts: str, others: str) -> None:
    """Only `hosts` take guests. The deadline is long, since no probe here judges timing."""
    r.gather(hosts, "--guests", "0", "--deadline-ms", "1000")
    for name in others:
        r.start(name, "join", r.invitation, "--guests", "0")
        given(r.stands(name, "admitted"), "they do not all meet")


def grows(page: Browser, count: str, seconds: float) -> bool:
    before = page.run(count)
    return soon(lambda: page.run(count) > before, seconds)


@probe
def guest_chair(r: Room) -> None:
    """It chairs after a reload, and after its host has died. Then it is dismissed while its next host is cut off."""
    gather(r, "b", "d")
    who = (page := Browser(r, "guest")).visit("b")
    given(r.chair("a", "appoint", who), "appoint")

    def renames(title: str, node: str) -> bool:
        page.submit("#meeting-title", title)
        return soon(lambda: r.view(node)["title"] == title, 5)

    page.press("Chair")
    need(renames("one", "d"), "an appointed guest's order does not count")
    page.call("Page.reload")
    time.sleep(2)
    page.press("Chair")
    need(soon(lambda: renames("two", "d"), 30), "it does not chair after a reload")
    r.start("c", "join", r.invitation)
    time.sleep(15)
    r.stop("b")
    need(soon(lambda: renames(f"at {time.monotonic()}", "d"), 60), "it does not chair at another host")
    last = r.view("d")["title"]
    given(soon(lambda: r.view("a")["title"] == last), "the organiser lacks that order")
    with dropping(r, f"ip saddr 198.18.0.3 ip daddr != {ADDRESS}", f"ip daddr 198.18.0.3 ip saddr != {ADDRESS}"):
        given(r.chair("a", "dismiss", who) and renames("void", "c"), "no order beyond the cut")
    given(soon(lambda: r.flagged("c", "chair") == ["a"], 30), "the cut does not heal")
    time.sleep(3)
    need({r.view(name)["title"] for name in "acd"} == {last}, "an order that it gave after its dismissal counts")


@probe
def guest_data(r: Room) -> None:
    """It votes at two hosts in turn, and sends a file. All lose power the moment that the page says Sent."""
    with_disks(r, "acde")
    gather(r, "b", "de")
    (page := Browser(r, "guest")).visit("b")
    question = ask(r)
    page.press("Votes")
    page.press("north")
    all_count(r, "abd", question, ["north"], "a guest's vote")
    r.start("c", "join", r.invitation)
    time.sleep(15)
    r.stop("b")
    page.press("south")
    all_count(r, "acd", question, ["south"], "a guest's vote as its host dies")
    page.press("Chat")
    picker = page.call("Runtime.evaluate", expression="document.querySelector('#chat-picker')")["result"]["objectId"]
    page.call("DOM.setFileInputFiles", objectId=picker, files=[str(Path(make("map.bin", 900_000)).resolve())])
    need(soon(lambda: page.run("!!document.querySelector('[data-state=sent]')"), 60), "a guest's file is not sent")
    cut_power(r, *"acde")
    for name in "ade":
        come_back(r, name)
        need(soon(lambda: fetches(r, name, "map.bin")), f"a guest's file that was sent is not on the disk of {name}")
        r.stop(name)


@probe
def guest_captioner(r: Room) -> None:
    """It types through a reload, at a host that is cut off and then dies, and at the next."""
    gather(r, "b", "d")
    who = (page := Browser(r, "guest")).visit("b")
    given(r.chair("a", "captioner", who), "captioner")
    lines: list[str] = []

    def types(*texts: str) -> None:
        for text in texts:
            lines.append(text)
            page.submit("#caption-text", f"<{text}>")

    types("one", "two")
    page.call("Page.reload")
    time.sleep(2)
    types("after a reload")
    all_have(r, "abd", lines, "after a reload")
    r.start("c", "join", r.invitation)
    time.sleep(15)
    with dropping(r, f"ip saddr 198.18.0.2 ip daddr != {ADDRESS}", f"ip daddr 198.18.0.2 ip saddr != {ADDRESS}"):
        types("in a cut", "in the same cut")
        time.sleep(2)
        r.stop("b")
    types("with no host")
    all_have(r, "acd", lines, "after its host died in a cut")


def with_an_open_line(r: Room) -> Browser:
    gather(r, "b", "d")
    who = (page := Browser(r, "guest")).visit("b")
    given(r.chair("a", "captioner", who), "captioner")
    page.submit("#caption-text", "<one>")
    all_have(r, "abd", ["one"], "at first")
    page.call("Input.insertText", text="<open>")
    return page


@probe
def typist_leaves(r: Room) -> None:
    with_an_open_line(r).press("Leave")
    all_have(r, "abd", ["one", "open"], "after Leave")


@probe
def typist_leaves_in_a_break(r: Room) -> None:
    """Its line must come once the break is over, or else the page must warn, and send it at the next Join."""
    page = with_an_open_line(r)
    with dropping(r, f"ip saddr {ADDRESS}"):
        time.sleep(2)
        page.press("Leave")
        time.sleep(1)
    warned = lambda: "captions may not have arrived" in page.text("body")
    need(soon(lambda: "open" in transcript(r, "a") or warned(), 30), "it is lost without a word")
    if warned():
        page.run("document.querySelector('#join').requestSubmit()")
    all_have(r, "abd", ["one", "open"], "after the break")


@probe
def typist_replaced(r: Room) -> None:
    page = with_an_open_line(r)
    given(r.chair("a", "captioner", "d"), "the next captioner")
    need(soon(lambda: re.search("transcript.*<open>", page.text("body"))), "it is not shown its open line")


@probe
def guest_removed(r: Room) -> None:
    """It is removed, and its host dies. The only other host was cut off, and has missed the order."""
    gather(r, "bc", "")
    Speaker(r, "c")
    near, page = Listener(r, "c"), Browser(r, "guest")
    with dropping(r, f"ip saddr {ADDRESS} ip daddr 198.18.0.3"):
        who = page.visit("b")
        page.press("Unmute")
        need(grows(page, "decoded", 30) and soon(lambda: who in near.lately(), 30), "a guest is deaf or unheard")
    with cut_off(r, "c"):
        given(r.chair("a", "remove", who) and soon(lambda: "removed you" in page.text("body"), 20), "remove")
        r.stop("a", "b")
        time.sleep(2)
    healed_at = time.monotonic()
    page.call("Page.reload")
    time.sleep(2)
    page.run("document.querySelector('#join').requestSubmit()")
    time.sleep(20)
    need(page.run("decoded") == 0 and who not in near.since(healed_at), "it is in at a host that missed its removal")
    given(r.view("c")["removed"], "it never reached that host")


@probe
def field_line(r: Room) -> None:
    """What its bridge sends is counted at the door, once it is in, and after a removal that the bridge has missed."""
    gather(r, "b", "c")
    Speaker(r, "a")
    given(r.chair("a", "door", "waiting-room"), "door")
    far, page = Listener(r, "c"), Browser(r, "guest")
    page.call("Page.addScriptToEvaluateOnNewDocument", source="localStorage.fieldLine = true")
    who = page.visit("b")
    time.sleep(6)
    need(page.run("bridged + decoded") == 0, "it is sent speech at the door")
    given(r.chair("a", "admit", who), "admit")
    page.press("Unmute")
    need(grows(page, "bridged", 30) and soon(lambda: who in far.lately(), 30), "once in, it is deaf or unheard")
    r.back_up("b")
    r.restore("b")
    r.start("b", "join")
    need(grows(page, "bridged", 60), "it is deaf after its bridge's restart")
    r.restore("b")
    given(r.chair("a", "remove", who), "remove")
    time.sleep(3)
    removed_at, before = time.monotonic(), page.run("bridged + decoded")
    with r.delayed("a", "c"):
        r.start("b", "join")
    given(soon(lambda: "removed you" in page.text("body"), 60), "it never learns of its removal")
    time.sleep(6)
    need(page.run("bridged + decoded") == before and who not in far.since(removed_at), "it is in after its removal")


@probe
def record_button(r: Room) -> None:
    """The page is closed after Record, and later the node is killed."""
    r.gather("", "--deadline-ms", "1000")
    Speaker(r, "a")
    r.nodes["b"] = r.spawn("b", "join", r.invitation, "--listen", "198.18.0.2:7400", "--no-port-mapping")
    given(address := soon(lambda: re.search(r"http://\S+", Path("b.txt").read_text())), "no page")
    (page := Browser(r, "member")).enter(address[0])
    page.press("Record")
    need(soon(lambda: r.flagged("a", "recording")), "the others are not told of the recording")
    page.call("Page.close")
    time.sleep(20)
    r.stop("b")
    time.sleep(2)
    [file] = Path("Videos").iterdir()
    sound = subprocess.run(["ffmpeg", "-i", file, *"-ac 1 -ar 8000 -f u8 -".split()], capture_output=True).stdout
    need(len(sound) > 18 * 8000 and max(sound[-24_000:]) > 133, f"of 20 s, {len(sound) / 8000:.1f} play, or it is mute")


@probe
def recorder_warns(r: Room) -> None:
    gather(r, "b", "")
    (page := Browser(r, "guest")).visit("b")
    page.press("Unmute")
    far = Listener(r, "a")
    with open("warnings", "w") as warnings:
        r.spawn("a", "record", "call.mp4", "--height", "360", stderr=warnings)
    given(soon(far.lately, 30), "the guest is not heard")
    time.sleep(3)
    before = len(Path("warnings").read_text())
    with dropping(r, f"ip saddr {ADDRESS}", f"ip daddr {ADDRESS}"):
        time.sleep(12)
    said = lambda: Path("warnings").read_text()[before:]
    need(soon(lambda: re.search("lost touch|speech", said()), 30), f"a guest's line dropped, and it said {said()!r}")
