"""A shared screen does not fit a viewer's line, and is shed. The share ends, and that member's plain camera fits
again.

Control: nobody shares a screen.
"""

from basics import given
from player import now
from timed_call import TimedCall
from wire import VIDEO


LINE = 900
SCREEN = 800


def story(r, control):
    call = TimedCall(r)
    call.net.paths(6, 8)
    nodes = call.gather(6, cap=20000)
    presenter, viewer = nodes[1].player, nodes[5].player
    call.net.line(5, down=LINE)
    for node in nodes[1 : 1 + 1]:
        node.player.camera(100, 400)

    def look(seconds, what):
        since = now()
        call.run(seconds)
        played, sent = call.share(viewer, presenter.streams[VIDEO], since, now() - 0.2)
        status = viewer.ask_status()
        print(
            what,
            f"played {played} of {sent}, target {presenter.target},",
            [each["state"] for each in status["streams"]],
            status["line"],
            "lag",
            call.lag_ms(since, now()),
        )
        return played, sent

    call.run(5)
    played, sent = look(8, "camera:")
    given(played >= 0.97 * sent > 0, "the camera does not play even at first")
    if not control:
        presenter.camera(100, SCREEN, fps=0)
    look(4, "screen:"), look(6, "screen:")
    presenter.camera(100, 400, fps=0)
    look(10, "grace:")
    played, sent = map(sum, zip(*[look(10, "camera again:") for _ in range(3)]))
    return (
        played < 0.9 * sent,
        f"from 10 s after the share had ended, the viewer played {played} of {sent} frames of the camera",
    )
