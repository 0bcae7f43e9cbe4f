"""Two nodes on gigabit lines, 25 ms apart, with 1% loss. One sends five frames of 200 KB a second.

Control: the same bytes in 30 frames a second. With --speech the sender also talks, which fills the silence after
each frame.
"""

from basics import given
from player import now
from timed_call import TimedCall
from wire import VIDEO


SIZE = 200_000


def story(r, control, *variant):
    call = TimedCall(r)
    call.net.paths(2, 25, 0.01)
    viewer, source = (node.player for node in call.gather(2, cap=1_000_000))
    parts = 6 if control else 1

    def frames():
        while True:
            if source.target:
                source.publish(VIDEO, SIZE // parts, True)
            yield 0.2 / parts

    call.run(5)
    source.camera(12000, 12000, fps=0)
    source.feed(VIDEO, frames())
    if "--speech" in variant:
        source.microphone()
        source.talk()
    call.run(10)
    since = now()
    call.run(61)
    played, sent = call.share(viewer, source.streams[VIDEO], since, now() - 0.2)
    given(sent >= 300 and call.lag_ms(since, now()) < 40, "frames were refused, or this machine is too busy")
    asks = viewer.ask_status()["counters"]["repair_requests"]
    return (
        played < 0.98 * sent,
        f"played {played} of {sent} frames of {SIZE // parts} bytes ({played / sent:.1%}), with {asks} "
        "requests for repair",
    )
