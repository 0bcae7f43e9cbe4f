"""Four colleagues share an office's line. The Wi-Fi of the one who is its gateway turns slow. The other three keep
their quick paths.

Control: the same happens to a colleague who is not the gateway. With --lossy that Wi-Fi loses datagrams instead.
"""

from collections import Counter

from basics import given
from player import now
from timed_call import TimedCall
from wire import SPEECH, VIDEO


DELAY, LOSS, LOOKS = 70, 0.2, 4


def story(r, control, *variant):
    call = TimedCall(r)
    office, cameras = range(6, 10), range(1, 5)
    call.net.paths(10, 15, 0.005)
    call.net.office(1, office, up=20_000, down=100_000)
    nodes = call.gather(10, cap=lambda n: 0 if n in office else 20_000)
    for n in cameras:
        nodes[n].player.camera()
    nodes[1].player.microphone()
    nodes[1].player.talk()
    streams = [nodes[n].player.streams[VIDEO] for n in cameras] + [nodes[1].player.streams[SPEECH]]
    given(
        call.until(lambda: call.run(0.5) or all(len(nodes[n].player.ask_status()["site"]) == 3 for n in office), 20),
        "the office is no site",
    )
    call.run(8)

    def gateway_of(n):
        return call.names[bytes.fromhex(nodes[n].player.ask_status()["site_gateway"] or nodes[n].player.id.hex())]

    gateway = gateway_of(office[0])
    hit = next(n for n in office if n != gateway) if control else gateway
    others = [n for n in office if n != hit]

    def look(seconds, what):
        since = now()
        call.run(seconds + 0.2)
        played, sent = map(
            sum,
            zip(*[call.share(nodes[n].player, stream, since, since + seconds) for n in others for stream in streams]),
        )
        print(
            what,
            f"the other three played {played} of {sent}; their gateway is n{gateway_of(others[0])};",
            dict(Counter(each["state"] for each in nodes[others[0]].player.last_status["streams"])),
            "lag",
            call.lag_ms(since, now()),
        )
        given(call.lag_ms(since, now()) < 60, "this machine is too busy")
        return played, sent

    played, sent = look(4, "before:")
    given(played >= 0.98 * sent > 0, "it does not play even at first")
    print(f"n{hit} has trouble")
    for other in range(10):
        for a, b in (hit, other), (other, hit):
            call.net.path(a, b, loss=LOSS) if "--lossy" in variant else call.net.path(
                a, b, DELAY + (0.3 if other in office else 15)
            )
    look(5, "grace:")
    played, sent = map(sum, zip(*[look(5, "after:") for _ in range(LOOKS)]))
    return (
        played < 0.98 * sent,
        f"from 5 s after the change, colleagues with sound paths played {played} of {sent} frames of video and speech",
    )
