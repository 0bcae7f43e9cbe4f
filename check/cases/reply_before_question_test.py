"""A reply stands before the question that it answers, at every node and for good.

b's clock is 4 s fast. d's line is down for half a second, and misses one of b's messages. c then asks, and d sees
that and answers.
Control: d's line stays up.
"""

import contextlib
import json
import time

import wire
from basics import given, soon


def story(r, control):
    r.set_clock("b", 4)
    r.convene("abcd")

    def until_shown(api, text):
        while text not in [message["text"] for message in json.loads(api.expect(wire.CHAT)[1])]:
            pass

    say = lambda name, text: given(soon(lambda: r[name].do("say", text=text)[0]), "say")
    with r["c"].api() as c, r["d"].api() as d:
        c.send(wire.FOLLOW)
        d.send(wire.FOLLOW)
        for turn in range(5):
            say("b", f"first {turn}")
            until_shown(d, f"first {turn}")
            with contextlib.nullcontext() if control else r.cut("d"):
                say("b", f"second {turn}")
                until_shown(c, f"second {turn}")
                time.sleep(0.3)
            say("c", f"question {turn}")
            until_shown(d, f"question {turn}")
            say("d", f"answer {turn}")
            time.sleep(5)
    chats = {
        name: [json.loads(line)["text"] for line in r[name].must("chat", "--json").splitlines()] for name in "abcd"
    }
    wrong = [
        turn
        for turn in range(5)
        if any(chat.index(f"answer {turn}") < chat.index(f"question {turn}") for chat in chats.values())
    ]
    first = 4 * (wrong or [0])[0]
    return wrong, f"{len(wrong)} of 5 answers stand before their questions: {chats['a'][first : first + 4]}"
