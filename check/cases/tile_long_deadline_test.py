"""A deadline of 1.5 s. Two viewers enlarge one camera's tile, the second just after the first has got its key frame.

Control: a deadline of 0.4 s.
"""

from basics import given
from player import now
from timed_call import TimedCall
from wire import THUMBNAIL, VIDEO


def story(r, control):
    call = TimedCall(r)
    call.net.paths(4, 20)
    source, first, second = (node.player for node in call.gather(4, "--deadline-ms", "400" if control else "1500")[1:])
    source.camera(thumb=60, key_every=1000)
    large, small = source.streams[VIDEO], source.streams[THUMBNAIL]
    for viewer in first, second:
        viewer.tiles([(source.id, True)])
    call.run(8)

    def enlarge(viewer):
        """When it plays a key frame of the large size, if it does."""
        since = now()
        viewer.tiles([(source.id, False)])
        return call.until(
            lambda: next(
                (
                    t
                    for number, t in viewer.played[large].items()
                    if t > since and call.sent[large].get(number, (0, False))[1]
                ),
                None,
            ),
            15,
        )

    given(enlarge(first), "not even the first viewer gets a key frame")
    call.run(0.1)
    came = enlarge(second)
    still = (came or now()) - max(second.played[small].values())
    return still > 0.5, f"the second viewer's picture stood still for {max(still, 0):.1f} s" + (
        "" if came else ", and no key frame had come by then"
    )
