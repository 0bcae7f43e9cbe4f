"""A speaker is behind a symmetric NAT. Its nearest open member lowers its own cap. Eight others with 20 Mbit/s each
are a little further away.

Control: a member who is further away lowers its cap.
"""

import struct

import wire
from basics import given
from player import now
from timed_call import TimedCall
from wire import SPEECH, VIDEO


CAP, NEAR, FAR = 300, 5, 15


def story(r, control, *variant):
    call = TimedCall(r)
    call.net.paths(10, lambda a, b: NEAR if {a, b} == {1, 9} else FAR, 0.005)
    call.net.line(9, nat=2, home=1)
    nodes = call.gather(
        10, cap=lambda n: CAP if n == 1 and "--from-the-start" in variant else 3000 if n == 9 else 20_000
    )
    source, thin = nodes[9].player, nodes[2 if control else 1].player
    source.camera()
    source.microphone()
    source.talk()

    def look(seconds, what):
        since = now()
        call.run(seconds + 0.2)
        shares = [
            tuple(
                map(
                    sum,
                    zip(
                        *[call.share(node.player, source.streams[track], since, since + seconds) for node in nodes[3:9]]
                    ),
                )
            )
            for track in (VIDEO, SPEECH)
        ]
        print(
            what,
            "video and speech played, and due:",
            shares,
            "target",
            source.target,
            "most frames a second",
            source.most_fps,
            "lag",
            call.lag_ms(since, now()),
        )
        given(call.lag_ms(since, now()) < 80, "this machine is too busy")
        return shares

    call.run(8)
    given(
        all(played >= 0.98 * sent > 0 for played, sent in look(4, "before:")) or "--from-the-start" in variant,
        "it does not play even at first",
    )
    thin.send(wire.SET_CAP, struct.pack("<?I", True, CAP))
    look(10, "grace:")
    video, speech = look(20, "after:")
    return (
        any(played < 0.98 * sent for played, sent in (video, speech)) or source.target < 380,
        f"from 10 s after the change, six viewers played {video[0]} of {video[1]} frames of video and "
        f"{speech[0]} of {speech[1]} of speech; the target is {source.target} of 400",
    )
