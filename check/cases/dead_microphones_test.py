"""Seventeen microphones are on. Five of those members crash. Ten of the twelve who are left speak.

Control: the five leave with a goodbye.
"""

from collections import Counter

import wire
from player import now
from timed_call import TimedCall
from wire import SPEECH


def story(r, control):
    call = TimedCall(r)
    call.net.paths(18, 10)
    nodes = call.gather(18)
    for node in nodes[1:]:
        node.player.microphone()
    call.run(5)
    for node in nodes[13:]:
        node.player.send(wire.LEAVE) if control else node.kill()
    call.run(30)
    speakers = [node.player for node in nodes[1:11]]
    for place, speaker in enumerate(speakers):
        speaker.talk(20 + 4 * place, gap=0.04)
    call.run(2)
    since = now()
    call.run(30.2)
    heard = sum(
        call.share(nodes[0].player, speaker.streams[SPEECH], since, since + 30)[0] >= 0.9 * 750 for speaker in speakers
    )
    print("refusals:", dict(sum((speaker.refusals for speaker in speakers), Counter())))
    return (
        heard < 10,
        f"with twelve microphones on, from 32 to 62 s after the others had gone, {heard} of 10 speakers were heard",
    )
