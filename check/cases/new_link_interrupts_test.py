"""Eighteen members and no loss. A deputy replaces the link once. Later the organiser does so several times, while a
member speaks.

Control: the organiser gives all of those orders. With --door they change between a lock and a waiting room instead.
"""

from collections import defaultdict

import wire
from basics import given
from player import now
from timed_call import TimedCall
from wire import SPEECH


COUNT, ORDERS, GAP = 18, 6, 4


def story(r, control, *variant):
    call = TimedCall(r)
    call.net.paths(COUNT, 15)
    nodes = call.gather(COUNT)
    clients, speaker = [node.player for node in nodes], nodes[5].player
    for client in clients:
        client.send(wire.FOLLOW)
    given(clients[0].order(do="appoint", who=clients[1].id.hex()).startswith("done"), "appoint")
    speaker.microphone()
    speaker.talk()
    call.run(8)
    put_out, lost = set(), 0
    for turn in range(ORDERS):
        order = (
            dict(do="door", door=("locked", "waiting_room")[turn % 2]) if "--door" in variant else dict(do="new_link")
        )
        since, out, chair = now(), defaultdict(list), clients[turn == 0 and not control]
        speaker.refusals.clear()
        chair.order(False, **order)

        def note():
            for client in clients:
                if client.state["standing"] in ("waiting", "locked_out"):
                    out[client.n].append(now())

        call.until(note, GAP)
        given(chair.answers and chair.answers[-1].startswith("done"), "an order was not carried out")
        shares = [
            call.share(client, speaker.streams[SPEECH], since, now() - 0.2)
            for client in clients
            if client is not speaker
        ]
        refused, worst = sum(speaker.refusals.values()), max(sent - played for played, sent in shares)
        print(
            f"order {turn + 1}, by n{chair.n}: {len(out)} members were put out, for up to "
            f"{max([ts[-1] - ts[0] for ts in out.values()], default=0):.1f} s;",
            f"{refused} frames of speech were refused, and a listener missed {worst} more;",
            *{text for _, text in speaker.refusals},
            "lag",
            call.lag_ms(since, now()),
        )
        put_out |= set(out)
        lost += refused + worst
    return (
        bool(put_out),
        f"{len(put_out)} members who were in were told that they are not, and the worst listeners lost "
        f"{lost * 0.02:.1f} s of speech",
    )
