"""Probes of the telephone, of guests whom a client brings in, and of many microphones."""
import shutil
import time
from pathlib import Path

from caller import NUMBER, Caller
from probes_votes import all_count, ask
from room import Room, given, need, probe, soon
from storm import cut_off
from voices import ADMITTED, LOCKED_OUT, REMOVED, WAITING, Guest, Listener, Speaker, note


def listed(r: Room, node: str, among: str) -> list[str]:
    return [person["id"] for person in r.view(node)[among] if person["name"].startswith("Tel.")]


@probe
def telephone(r: Room) -> None:
    """A caller waits, is let in, outlasts its node's folder, and is removed while that node is down."""
    r.gather("bc")
    Speaker(r, "a")
    given(r.chair("a", "door", "waiting-room"), "door")
    far, caller = Listener(r, "c"), Caller(r, "b")
    pin = r.run("a", "pin")[1]
    caller.press(pin.translate(str.maketrans("0123456789", "1234567890")))
    need(not soon(lambda: listed(r, "a", "waiting"), 6), "a wrong PIN leads to the door")
    caller.press(pin)
    need(soon(lambda: listed(r, "a", "waiting"), 20), "the PIN does not lead to the door")
    who = listed(r, "a", "waiting")[0]
    time.sleep(10)
    need(not caller.heard_at and who not in far.since(0), "a caller hears or is heard before being admitted")
    given(r.chair("a", "admit", who), "admit")
    need(caller.hears(20) and soon(lambda: who in far.lately()), "an admitted caller does not hear, or is not heard")
    r.back_up("b")
    given(r.chair("a", "door", "locked"), "door")
    r.restore("b")
    time.sleep(3)
    r.start("b", "join")
    need(caller.hears(30) and soon(lambda: who in far.lately()), "a caller is not back as the same person")
    r.restore("b")
    given(r.chair("a", "remove", who), "remove")
    time.sleep(2)
    removed_at = time.monotonic()
    with r.delayed("a", "c"):
        r.start("b", "join")
    time.sleep(10)
    need(caller.heard_at < removed_at and who not in far.since(removed_at), "a removed caller hears or is heard")
    need(any(row["id"] == who for row in r.visits("c")), "the caller is not in the attendance")
    files = [file for file in Path().rglob("*") if file.is_file()]
    need(not any(NUMBER[-7:].encode() in file.read_bytes() for file in files), "the number is in a log or a folder")


@probe
def caller_vote(r: Room) -> None:
    """A caller votes at the door and inside, again once its node is back from an old folder, and after the close."""
    r.gather("bc")
    Speaker(r, "a")
    given(r.chair("a", "door", "waiting-room"), "door")
    question, caller = ask(r), Caller(r, "b")
    caller.press(r.run("a", "pin")[1])
    given(soon(lambda: listed(r, "a", "waiting"), 20), "the caller does not come")
    caller.press("*71")
    time.sleep(2)
    given(r.chair("a", "admit", listed(r, "a", "waiting")[0]) and caller.hears(20), "admit")
    all_count(r, "abc", question, [], "a vote from the waiting room counts")
    r.back_up("b")
    caller.press("*73 *72 *79 *70")
    time.sleep(4)
    all_count(r, "abc", question, ["south"], "a caller's last good vote does not count once")
    r.restore("b")
    time.sleep(3)
    r.start("b", "join")
    given(caller.hears(30), "the caller is not back")
    caller.press("*76")
    all_count(r, "abc", question, ["hill"], "a caller's vote after a restart does not replace its last")
    given(r.chair("a", "close-vote", question), "close")
    time.sleep(6)
    caller.press("*71")
    time.sleep(3)
    all_count(r, "abc", question, ["hill"], "a caller's vote after the close counts")


@probe
def guest_orders(r: Room) -> None:
    """Guests who are muted or removed talk on, at a host that has come back with an old folder, and then with none."""
    r.gather("bc")
    far = Listener(r, "c")
    guests = kept, muted, removed = [Guest(r, "b", name) for name in ("kept", "muted", "removed")]
    need(soon(lambda: far.lately() == {guest.id for guest in guests}), "guests are not heard")
    r.back_up("b")
    r.restore("b")
    given(r.chair("a", "mute", muted.id) and r.chair("a", "remove", removed.id), "orders")
    for folder in ("an old", "no"):
        time.sleep(3)
        began, near = time.monotonic(), Listener(r, "b")
        with r.delayed("a", "c"):
            r.start("b", "join", r.invitation)
        need(soon(lambda: kept.id in far.lately() and removed.standing == REMOVED, 30), f"lost with {folder} folder")
        time.sleep(3)
        need(far.since(began) | near.since(began) == {kept.id}, f"with {folder} folder a silenced guest is heard")
        need(removed.told_in_at < began, f"a host with {folder} folder calls a removed guest admitted")
        r.stop("b")
        shutil.rmtree("b")
    need({data for _, _, data in far.heard} <= set(note()), "a guest's frame is not what it sent")


@probe
def guest_closing(r: Room) -> None:
    """Beyond a cut, one guest comes before the door is locked and one after."""
    r.gather("bcd")
    time.sleep(3)
    with cut_off(r, "cd"):
        early = Guest(r, "c", "early")
        given(soon(lambda: early.standing == ADMITTED, 20), "the first guest")
        time.sleep(6)
        given(r.chair("a", "door", "locked"), "door")
        time.sleep(8)
        late = Guest(r, "c", "late")
        given(soon(lambda: late.standing == ADMITTED), "the second guest")
        time.sleep(3)
    far = Listener(r, "b")
    need(soon(lambda: late.standing in (WAITING, LOCKED_OUT), 60), "one who came after the lock stays in")
    need(soon(lambda: far.lately() == {early.id}, 40), "one who came before the lock is not heard, or the other is")
    marks = lambda: {row["name"]: row["admitted"] == "no" for row in r.visits("b") if len(row["name"]) > 1}
    need(soon(lambda: marks() == {"early": False, "late": True}, 40), f"marked as not admitted: {marks()}")


@probe
def many_microphones(r: Room) -> None:
    """Sixteen talk, and then twenty, each 4 dB below the last. The chair is the quietest. Then the loudest die."""
    r.gather("bcd")
    chair, far = Speaker(r, "a", 90), Listener(r, "d")
    bring = lambda number: Guest(r, "bc"[number > 1], f"guest {number}", 4 * number + 4)
    guests = [bring(number) for number in range(15)]
    hears = lambda chosen: soon(lambda: far.lately() == {chair.id, *(guest.id for guest in chosen)}, 30)
    need(hears(guests), f"of 16 microphones {len(far.lately())} are heard")
    guests += [bring(number) for number in range(15, 19)]
    places = lambda: [place for place, guest in enumerate(guests) if guest.id in far.lately()]
    need(hears(guests[:6]), f"of 20 microphones, these guests' are heard: {places()}")
    r.stop("b")
    need(hears(guests[2:8]), f"once the two loudest have died, these are heard: {places()}")
