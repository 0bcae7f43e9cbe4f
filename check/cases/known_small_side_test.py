"""Known, so far in virtual time: after a three-sided cut in a large meeting, the chat passes for whole without what
the smallest side has been told is saved.

100 nodes. 35 and 3 are cut off for 40 s. Control: readers wait 40 s after the heal.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import wire
from basics import given, soon


def story(r, control):
    names = [f"n{number}" for number in range(100)]
    near, middle, small = names[:62], names[62:97], names[97:]
    r.convene(names)

    def watch(name):
        time.sleep(41 * control)
        with r[name].api(60) as api:
            api.send(wire.FOLLOW)
            texts, end, asked = set(), time.monotonic() + 50, 0
            while len(texts) < 15 and time.monotonic() < end:
                kind, body = api.expect(wire.MEETING, wire.CHAT)
                if kind == wire.CHAT:
                    texts |= {message["text"] for message in json.loads(body) if "small" in message["text"]}
                elif (
                    b'"chat_complete":true' in body
                    and b'"n99"' in body
                    and b"chat_missed" not in body
                    and (asked := asked + 1) < 4
                ):
                    own = map(json.loads, r["n99"].run("chat", "--json").stdout.splitlines())
                    saved = sum(message["state"] in ("sent", "delivered") for message in own)
                    code, out, _ = r[name].run("chat")
                    if code == 0 and out.count("small") < saved:
                        return True
        return False

    with ThreadPoolExecutor(62) as pool:
        with r.cut(middle + small), r.cut(small):
            time.sleep(8)
            for name, side in (("n99", "small"), ("n70", "middle"), ("n1", "near")):
                given(all(soon(lambda: r[name].do("say", text=f"{side} {number}")[0]) for number in range(15)), "say")
            time.sleep(30)
            given(
                soon(lambda: not any("n99" in [p["name"] for p in r.view(name)["people"]] for name in near), 60),
                "the small side is not given up",
            )
            asked = [pool.submit(watch, name) for name in near]
            time.sleep(1)
    wrong = sum(each.result() for each in asked)
    return wrong, f"{wrong} of 62 nodes list the small side again, and give the chat as whole without its messages"
