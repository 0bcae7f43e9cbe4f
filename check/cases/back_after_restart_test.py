"""Nobody waits for the history of a member who comes back as a new run. Chat and votes pass for whole without it.

Two members are cut off. They chat and vote, and restart from their own folders. The cut heals.
Each other node is asked as soon as those two are told that it is saved.
Control: they do not restart.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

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

    def is_saved_at(name):
        states = [json.loads(line)["state"] for line in r[name].run("chat", "--json")[1].splitlines()]
        return states.count("sent") == 5 and r[name].vote(question)["own"]["state"] == "counted"

    def lacks(name, *words):
        code, out, errors = r[name].run(*words)
        given(code == 0, f"{name}: {words[0]} exits {code}: {errors.strip()}")
        return not (out.count("beyond the cut") == 10 if words[0] == "chat" else "[1,2]" in out)

    with r.cut(far):
        time.sleep(5)
        for name in far:
            r[name].casts("No")
            for number in range(5):
                given(soon(lambda: r[name].do("say", text=f"beyond the cut {number}")[0]), "say")
        given(soon(lambda: not any(listed(r.view(name)) for name in near), 90), "they are not given up")
        for name in far * (not control):
            r.stop(name)
        for name in far * (not control):
            r.start(name, "join")
        time.sleep(5)
    given(soon(lambda: all(is_saved_at(name) for name in far), 90), "it is never saved")
    with ThreadPoolExecutor(2 * SIZE) as pool:
        questions = ["chat"], ["vote", "--json"]
        asked = {words[0]: [pool.submit(lacks, name, *words) for name in near] for words in questions}
    wrong = {what: sum(each.result() for each in answers) for what, answers in asked.items()}
    return any(wrong.values()), f"of {len(near)} nodes, so many give a part as whole: {wrong}"
