"""Twelve nodes with 100 Mbit/s each and no loss, a deadline of 2 s, and one feed of 12 Mbit/s.

Control: a deadline of 0.5 s.
"""

from basics import given
from player import now
from timed_call import TimedCall
from wire import VIDEO


def story(r, control):
    call = TimedCall(r)
    call.net.paths(12, lambda a, b: 4 if a % 3 == b % 3 else 25)
    nodes = call.gather(12, "--deadline-ms", "500" if control else "2000", cap=100_000)
    source = nodes[1].player
    call.run(5)
    source.camera(12000, 12000)
    call.run(10)
    since = now()
    call.run(22)
    shares = [
        call.share(node.player, source.streams[VIDEO], since, since + 20) for node in nodes if node.player is not source
    ]
    played, sent = min(shares)
    given(sent >= 300 and call.lag_ms(since, now()) < 200, "frames were refused, or this machine is too busy")
    short = sum(got < 0.98 * sent for got, _ in shares)
    return short > 0, f"{short} of 11 viewers played under 98%; the worst played {played} of {sent}"
