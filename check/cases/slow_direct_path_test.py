"""Eight members, all 15 ms apart. The direct path between a speaker and one viewer turns slow. Any other member is a
way round, of 30 ms.

Control: that path is cut altogether. With --lossy it loses 40% each way instead.
"""

from basics import given
from player import now
from timed_call import TimedCall
from wire import SPEECH, VIDEO


COUNT, CAP = 8, 20_000
DELAY, LOSS = 170, 0.4


def story(r, control, *variant):
    call = TimedCall(r)
    call.net.paths(COUNT, 15, 0.005)
    nodes = call.gather(COUNT, cap=CAP)
    source, viewer = nodes[1].player, nodes[2].player
    source.camera()
    source.microphone()
    source.talk()

    def look(seconds, what):
        since = now()
        call.run(seconds + 0.2)
        shares = [call.share(viewer, source.streams[track], since, since + seconds) for track in (VIDEO, SPEECH)]
        print(
            what,
            "video and speech played, and sent:",
            shares,
            [(each["state"], each["deadline_needed_ms"]) for each in viewer.ask_status()["streams"]],
            "lag",
            call.lag_ms(since, now()),
        )
        given(call.lag_ms(since, now()) < 60 and min(sent for _, sent in shares) > 0, "this machine is too busy")
        return shares

    call.run(8)
    given(all(played >= 0.98 * sent for played, sent in look(4, "before:")), "it does not play even at first")
    for a, b in (1, 2), (2, 1):
        call.net.path(a, b, loss=1) if control else call.net.path(
            a, b, loss=LOSS
        ) if "--lossy" in variant else call.net.path(a, b, DELAY)
    look(5, "grace:")
    video, speech = look(20, "after:")
    return (
        any(played < 0.98 * sent for played, sent in (video, speech)),
        f"from 5 s after the change, the viewer played {video[0]} of {video[1]} frames of video, and "
        f"{speech[0]} of {speech[1]} of speech",
    )
