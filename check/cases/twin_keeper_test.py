"""A keeper's folder is copied with its times, and the copy runs beyond a cut, where it would make a second majority.

running, stopped, crashed: what the keeper was as it was copied. Control: the copy is not started.
"""

import signal
import time

from basics import given, sh, soon


def story(r, control, state):
    r.convene("abc")
    given(soon(lambda: len(r.view("a").get("keepers", ())) == 3), "there are not three keepers")
    r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    {"running": lambda: r.send(signal.SIGSTOP, "b"), "stopped": r["b"].leave, "crashed": lambda: r.stop("b")}[state]()
    with r.cut("cz"):
        sh("cp -a b z && rm -f z/api.sock")
        r.send(signal.SIGCONT, "b") if state == "running" else r.start("b", "join")
        if not control:
            r.start("z", "join", r.invite("c"))
        time.sleep(8)
        names = "abc" + "z" * (not control)
        saved = [name for name in names if r[name].casts("Yes" if name in "ab" else "No")]
        answers = {name: r[name].run("vote", "--json") for name in names}
    wrong = [name for name, answer in answers.items()
             if answer.returncode == 0 and "whole up to" not in answer.stderr and "[2,0]" not in answer.stdout]
    codes = {name: answer.returncode for name, answer in answers.items()}
    return bool(wrong) or saved != ["a", "b"], f"saved at {saved}; `vote` exits {codes}; whole without those: {wrong}"
