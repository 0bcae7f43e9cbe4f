"""Nobody waits for the history of a member who comes back as a new run. Chat, votes and attendance pass for whole
without it.

Two members are cut off. They chat, vote and have a guest, and restart from their own folders. The cut heals.
Each other node is asked as soon as it lists them again.
Control: they do not restart.
"""

import json
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import wire
from basics import given, soon


SIZE = 24


def story(r, control):
    names = [f"n{number}" for number in range(SIZE)]
    near, far = names[:-2], names[-2:]
    r.convene(names)
    question = r["n0"].must("chair", "ask", "Move the depot?", "Yes", "No")
    given(soon(lambda: all(r[name].vote(question) for name in far)), "the question does not spread")
    r["n0"].must("vote", "Yes")
    listed = lambda view: len({person["name"] for person in view["people"]} & set(far))

    def ask_once_back(name, *words):
        with r[name].api(60) as api:
            api.send(wire.FOLLOW)
            while listed(json.loads(api.expect(wire.MEETING)[1])) < 2:
                pass
        back, wrong_for = time.monotonic(), None
        time.sleep(0.3)
        while time.monotonic() < back + 40:
            began = time.monotonic()
            code, out, _ = r[name].run(*words)
            if {"chat": out.count("beyond the cut") == 10, "vote": "[1,2]" in out, "attendance": "Gita" in out}[
                words[0]
            ]:
                break
            wrong_for = began - back if code == 0 else wrong_for
            time.sleep(0.2)
        return wrong_for

    with ThreadPoolExecutor(3 * SIZE) as pool:
        with r.cut(far):
            time.sleep(5)
            for name in far:
                r[name].must("vote", "No")
                given(
                    all(soon(lambda: r[name].do("say", text=f"beyond the cut {number}")[0]) for number in range(5)),
                    "say",
                )
            with r[far[0]].api() as api:
                api.send(wire.SET_GUEST, struct.pack("<I", 1) + os.urandom(32) + b"\0Gita")
                while api.expect(wire.GUEST)[1][36] != 1:
                    pass
                time.sleep(1)
            given(soon(lambda: not any(listed(r.view(name)) for name in near), 90), "they are not given up")
            for name in far * (not control):
                r.stop(name)
            for name in far * (not control):
                r.start(name, "join")
            time.sleep(5)
            asked = {
                words[0]: [pool.submit(ask_once_back, name, *words) for name in near]
                for words in (["chat"], ["vote", "--json"], ["attendance"])
            }
    wrong = {what: [each.result() for each in answers if each.result() is not None] for what, answers in asked.items()}
    return any(
        wrong.values()
    ), f"of {len(near)} nodes that list both again, so many give a part as whole: " + "; ".join(
        f"{what} {len(times)}, for up to {max(times, default=0):.1f} s" for what, times in wrong.items()
    )
