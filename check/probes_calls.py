"""Probes of the record during a call on thin lines, where it spreads at its slowest."""
import re
import string
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import wire
from probes_captions import all_have, writes
from probes_history import leave_with_all_handed_over, rush, thin_line
from room import Room, given, need, probe, soon
from storm import cut_off
from voices import Listener, Speaker

GRACE_S = 2


@probe
def handover_in_a_call(r: Room) -> None:
    r.gather("bc")
    for name in "ab":
        Speaker(r, name)
    listeners = [Listener(r, name) for name in "abc"]
    given(soon(lambda: all(listener.lately() for listener in listeners)), "there is no call")
    leave_with_all_handed_over(r, rush(thin_line(r), 12))


def ask_as_a_cut_heals(r: Room, command: str, row: str, rows: int) -> None:
    """Beyond a cut of 40 s, 480 guests visit b, and c writes 80 captions and 20 messages."""
    r.gather("bcde")
    given(r.chair("a", "captioner", "c") and soon(lambda: writes(r, "c", "first")), "captioner")
    all_have(r, "ade", ["first"], "before the cut")
    Speaker(r, "a")
    far = Speaker(r, "b")
    listeners = {name: Listener(r, name) for name in "abcde"}
    links = {name: r.afterwards.enter_context(r.link(name)) for name in "abcde"}
    for link in links.values():
        link.send(wire.SET_CAP, struct.pack("<?I", True, 1000))
        link.ask(wire.GET_STATUS, wire.STATUS)
    time.sleep(6)
    with cut_off(r, "bc"):
        rush(links["b"], 8)
        for number in range(80):
            given(writes(r, "c", f"beyond {number}"), "caption")
            given(number % 4 or links["c"].act({"do": "say", "text": str(number)}) == "done", "chat")
            time.sleep(0.5)
    healed_at = time.monotonic()
    given(soon(lambda: all(far.id in listeners[name].since(healed_at) for name in "ade"), 30), "the cut does not heal")
    time.sleep(GRACE_S)

    def whole(name: str) -> bool:
        code, answer = r.run(name, command)
        found, after = len(re.findall(row, answer)), time.monotonic() - healed_at
        need(code or found == rows, f"{after:.0f} s after the cut, {name} passes {found} of {rows} for the whole")
        return not code

    with ThreadPoolExecutor() as pool:
        need(soon(lambda: sum(pool.map(whole, "ade")) == 3, 180), "it stays incomplete")


@probe
def healed_attendance(r: Room) -> None:
    ask_as_a_cut_heals(r, "attendance", "visitor", 480)


@probe
def healed_transcript(r: Room) -> None:
    ask_as_a_cut_heals(r, "transcript", "<beyond", 80)


@probe
def small_side(r: Room) -> None:
    """Three of 26 are cut off for 40 s. There 240 guests visit y, and it says 20 things."""
    r.gather(string.ascii_lowercase[1:])
    Speaker(r, "a")
    for name in r.nodes:
        Listener(r, name)
    links = {name: r.afterwards.enter_context(r.link(name)) for name in r.nodes}
    for link in links.values():
        link.send(wire.SET_CAP, struct.pack("<?I", True, 1000))
        link.ask(wire.GET_STATUS, wire.STATUS)
    time.sleep(30)
    with cut_off(r, "xyz"):
        time.sleep(5)
        rush(links["y"], 4)
        for number in range(20):
            given(links["y"].act({"do": "say", "text": f"beyond {number}"}) == "done", "chat")
            time.sleep(1.7)

    def ask(name: str, command: str, row: str, rows: int) -> None:
        given(soon(lambda: "y" in r.flagged(name, "id"), 60), "the cut does not heal")
        for _ in range(60):
            time.sleep(GRACE_S)
            asking = r.spawn(name, command, stdout=subprocess.PIPE, text=True)
            found = asking.communicate(timeout=100)[0].count(row)
            if not asking.returncode:
                need(found == rows, f"{name} passes {found} of {rows} for the whole {command}")
                return
        need(False, "it stays incomplete")

    questions = [(name, *what) for name in "bfkpt" for what in (("chat", "beyond", 20), ("attendance", "visitor", 240))]
    with ThreadPoolExecutor(len(questions)) as pool:
        list(pool.map(lambda question: ask(*question), questions))
