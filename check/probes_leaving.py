"""Probes of a chair who gives orders and goes at once. What was confirmed must be with those who stay."""
import re
import signal
import threading
import time

from room import given, need, probe, soon


def break_line(r):
    """For a second nothing gets through."""
    (timer := threading.Timer(1, r.lose(100))).start()
    r.afterwards.callback(timer.join)


def leave(r, name):
    """Returns whether it said that all was safe."""
    code = r.run(name, "leave")[0]
    return r.nodes.pop(name).wait(60) == 0 and code == 0


@probe
def orders_then_leave(r):
    """A burst of orders, with three datagrams in ten lost. The last of them is a removal."""
    r.gather("bcd")
    ids = {person["name"]: person["id"] for person in r.view("a")["people"]}
    mend = r.lose(30)
    with r.link("a") as link:
        orders = [{"do": "title", "text": f"title {number}"} for number in range(60)]
        orders += [{"do": "mute", "who": ids["b"]}, {"do": "door", "door": "locked"}, {"do": "remove", "who": ids["c"]}]
        given(all(link.act(order) == "done" for order in orders), "orders")
    given(leave(r, "a"), "leave")
    mend()
    held = lambda name: (r.view(name)["title"], r.view(name)["door"], r.flagged(name, "muted"), len(r.view(name)["removed"]))
    need(soon(lambda: all(held(name) == ("title 59", "locked", ["b"], 1) for name in "bd"), 20), f"those who stay hold {held('d')}")


@probe
def link_then_leave(r):
    """The chair replaces the link and presses Ctrl-C, just as its line fails for a second."""
    r.gather("bc")
    old = r.invite("b")
    time.sleep(2)
    break_line(r)
    code, said = r.run("a", "chair", "new-link")
    given(code == 0, "new-link")
    r.stop("a", how=signal.SIGINT)
    r.start("d", "join", old)
    r.start("e", "join", re.search(r"tidemesh1_\S+", said)[0])
    need(r.stands("d", "waiting"), f"a newcomer with the old link stands as {r.view('d')['standing']}")
    need(r.stands("e", "admitted"), "the new link does not work")


@probe
def dismissal_then_leave(r):
    """The organiser dismisses a deputy who has given orders, and goes, just as its line fails for a second."""
    r.gather("bcde")
    given(r.chair("a", "appoint", "b") and soon(lambda: r.view("b")["chair"]), "appoint")
    for order in (("remove", "c"), ("mute", "d"), ("title", "by the deputy"), ("door", "locked")):
        given(r.chair("b", *order), order[0])
    held = lambda name: (r.view(name)["title"], r.view(name)["door"], r.flagged(name, "muted"), len(r.view(name)["removed"]))
    wanted = ("by the deputy", "locked", ["d"], 1)
    given(soon(lambda: all(held(name) == wanted for name in "ade")), "the orders do not spread")
    deputy = next(person["id"] for person in r.view("a")["people"] if person["name"] == "b")
    break_line(r)
    with r.link("a") as link:
        given(link.act({"do": "dismiss", "who": deputy}) == "done", "dismiss")
    given(leave(r, "a"), "leave")
    need(soon(lambda: not any(r.flagged(name, "chair") for name in "bde"), 20), "the dismissal left with the organiser")
    need(all(held(name) == wanted for name in "de"), f"after the dismissal those who stay hold {held('e')}")
