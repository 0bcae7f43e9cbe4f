"""Who is in the audit's two stories, and the network between them."""

from typing import Any

from story import BETWEEN_REGIONS_MS
from wire import MS, S

NODES = range(36)
HOST, NEWCOMER = 0, 31
CAMERAS = range(1, 9)
SPEAKERS = (1, 2, 9)
PLAIN = range(10, 27)
# These four are special, so the stories do not pick them as relays to break.
FAR, LOPSIDED, SWITCHER, CROWDED = 27, 28, 29, 30
# Weak members behind a long and lossy last mile. They have little time to ask, so they should be sent mixes.
PHONES = range(32, 36)
# The cap of every strong member during the shortage. It leaves three times what all watching needs at the floor.
SHORT_KBPS = 4_500
# The judges that must find something to look at.
BOTH_SHOW = "exact order never-late missed-told only-watched answered clock no-crash none-corrupt memory cap-1s on-time"
FIRST_SHOWS = """stalled-client identity rejoins leave strangers wire permissions secrets members target-range status
    recovery steady full-rate rate-cut fair mixes starved still longer-path"""
SECOND_SHOWS = "silenced shut-out chat-exact chat-kept"


def region(node: int) -> int:
    return node % 3


def cap_kbps(node: int) -> int:
    """336 Mbit/s in all, against 42 for all watching at the floor. No camera can serve all viewers by itself."""
    return 5_000 if node in CAMERAS else 1_500 if node in PHONES else (1_500, 8_000, 10_000, 30_000)[node % 4]


def delay(sender: int, receiver: int) -> int:
    """One way. FAR gets frames just around their deadline; LOPSIDED sits on the bound of promise 2."""
    ms = BETWEEN_REGIONS_MS[region(sender)][region(receiver)] + 4 + 24 * ((sender in PHONES) + (receiver in PHONES))
    return (ms + 90 * (FAR in (sender, receiver)) + 10 * (sender == LOPSIDED)) * MS


def plain() -> dict[str, Any]:
    return dict(
        seed="audit",
        nodes=list(NODES),
        caps=[cap_kbps(node) for node in NODES],
        cameras=list(CAMERAS),
        speakers=list(SPEAKERS),
        phones=list(PHONES),
        floor=150,
        ceiling=400,
        thumbnail=0,
        modes=["three" if node == SWITCHER else "full" for node in NODES],
        bystanders=[(CROWDED, mode) for mode in ("speech", "idle", "stalled")],
        delay=[[delay(a, b) for b in NODES] for a in NODES],
        loss=[[0.03 if a in PHONES or b in PHONES else 0.01 for b in NODES] for a in NODES],
        must_show=f"{BOTH_SHOW} {FIRST_SHOWS}".split(),
        rests=True,  # nothing happens untold, so targets must not move at all between changes
    )


def chaired() -> dict[str, Any]:
    """Every camera has a thumbnail, half of the viewers change sizes, and orders get less time than elsewhere."""
    modes = ["switch" if node % 2 else "small" for node in NODES]
    modes[SWITCHER], modes[CROWDED] = "three", "full"  # a node takes one size, and its stalled client wants the full
    bounds = dict(order_arrives=2 * S, rests=False, must_show=f"{BOTH_SHOW} {SECOND_SHOWS}".split())
    return plain() | bounds | dict(seed="chaired", thumbnail=60, modes=modes, chats_within_s=4)
