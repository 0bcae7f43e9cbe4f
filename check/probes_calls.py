"""Probes of the record during a call on thin lines, where it spreads at its slowest."""
import json
import re
import string
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import wire
from probes_captions import all_have, writes
from probes_history import leave_with_all_handed_over, rush, thin_line
from room import Room, given, need, probe, soon
from storm import cut_off
from voices import Listener, Speaker

VISITS_WAIT_S = 10  # No interface says when a visit is saved.


@probe
def handover_in_a_call(r: Room) -> None:
    r.gather("bc")
    for name in "ab":
        Speaker(r, name)
    listeners = [Listener(r, name) for name in "abc"]
    given(soon(lambda: all(listener.lately() for listener in listeners)), "there is no call")
    leave_with_all_handed_over(r, rush(thin_line(r), 12))


def ask_as_a_cut_heals(r: Room, command: str, row: str, rows: int) -> None:
    """While d and e are cut off for 40 s, 480 guests visit b, and c writes 80 captions and 20 messages."""
    r.gather("bcde")
    given(r.chair("a", "captioner", "c") and soon(lambda: writes(r, "c", "first")), "captioner")
    all_have(r, "ade", ["first"], "before the cut")
    Speaker(r, "a")
    Speaker(r, "b")
    for name in "abcde":
        Listener(r, name)
    links = {name: r.afterwards.enter_context(r.link(name)) for name in "abcde"}
    for link in links.values():
        link.send(wire.SET_CAP, struct.pack("<?I", True, 1000))
        link.ask(wire.GET_STATUS, wire.STATUS)
    time.sleep(6)
    with cut_off(r, "de"):
        rush(links["b"], 8)
        for number in range(80):
            given(writes(r, "c", f"beyond {number}"), "caption")
            given(number % 4 or links["c"].act({"do": "say", "text": str(number)}) == "done", "chat")
            time.sleep(0.5)
        given(soon(lambda: len(re.findall(row, r["a"].must(command))) == rows, 60), "the majority does not get it all")
        time.sleep(VISITS_WAIT_S)
    healed_at = time.monotonic()

    def whole(name: str) -> bool:
        code, answer = r.run(name, command)
        found, after = len(re.findall(row, answer)), time.monotonic() - healed_at
        need(code or found == rows, f"{after:.0f} s after the cut, {name} passes {found} of {rows} for the whole")
        return not code

    with ThreadPoolExecutor() as pool:
        need(soon(lambda: all(list(pool.map(whole, "de"))), 180), "it stays incomplete")


@probe
def healed_attendance(r: Room) -> None:
    ask_as_a_cut_heals(r, "attendance", "visitor", 480)


@probe
def healed_transcript(r: Room) -> None:
    ask_as_a_cut_heals(r, "transcript", "<beyond", 80)


@probe
def small_side(r: Room) -> None:
    """Three of 26 are cut off for 40 s. There 240 guests visit y, and it says 20 things. All is pending till then."""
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

    def saved(command: str) -> int:
        messages = map(json.loads, r["y"].run("chat", "--json").stdout.splitlines()) if command == "chat" else ()
        return sum(message["state"] in ("sent", "delivered") for message in messages)

    def ask(name: str, command: str, row: str, rows: int) -> None:
        def has_all() -> bool:
            confirmed, (code, answer, _) = saved(command), r[name].run(command)
            need(code or answer.count(row) >= confirmed, f"{name} lacks some of {confirmed} saved messages")
            time.sleep(1)
            return not code and answer.count(row) == rows

        need(soon(has_all, 120), f"the {command} at {name} stays incomplete")

    questions = [(name, *what) for name in "bfkpt" for what in (("chat", "beyond", 20), ("attendance", "visitor", 240))]
    with ThreadPoolExecutor(len(questions)) as pool:
        list(pool.map(lambda question: ask(*question), questions))
