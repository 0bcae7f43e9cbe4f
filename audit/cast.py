"""Who is in the meeting, and the network between them."""
from api import MS

NODES = range(36)
HOST, NEWCOMER = 0, 31
CAMERAS = range(1, 9)
SPEAKERS = (1, 2, 9)
# These four run special clients, so the story does not pick them as relays to break.
FAR, LOPSIDED, SWITCHER, CROWDED = 27, 28, 29, 30
PLAIN = range(10, 27)
# Weak members behind a long and lossy last mile. They have little time to ask, so they should be sent mixes.
PHONES = range(32, 36)

DEADLINE = 150 * MS
FLOOR_KBPS, CEILING_KBPS = 150, 400
# The cap of every strong member during the shortage. It leaves three times what all watching needs at the floor.
SHORT_KBPS = 4_500
LOSS, PHONE_LOSS = 0.01, 0.03
PHONE_MS = 24
JITTER = 2 * MS
BETWEEN_REGIONS_MS = ((1, 18, 40), (18, 1, 30), (40, 30, 1))
# While the audit looks for mixes, every frame but a key frame is this long.
EVEN_FRAME_BYTES = 1600
# In every name and every frame. It must never show on the wire.
MARKER = b"plain-audit-text"


def address(node):
    return f"127.1.0.{node + 1}"


def public_address(node):
    return f"127.2.0.{node + 1}"


def region(node):
    return node % 3


def cap_kbps(node):
    """336 Mbit/s in all, against 42 for all watching at the floor. No camera can serve all viewers by itself."""
    if node in CAMERAS:
        return 5_000
    if node in PHONES:
        return 1_500
    return (1_500, 8_000, 10_000, 30_000)[node % 4]


def delay(sender, receiver):
    """One way. FAR gets frames just around their deadline; LOPSIDED sits on the bound of promise 2."""
    ms = BETWEEN_REGIONS_MS[region(sender)][region(receiver)] + 4
    ms += PHONE_MS * ((sender in PHONES) + (receiver in PHONES))
    return (ms + 90 * (FAR in (sender, receiver)) + 10 * (sender == LOPSIDED)) * MS


def loss(sender, receiver):
    return PHONE_LOSS if sender in PHONES or receiver in PHONES else LOSS


def eligible(source, receiver):
    """Allows 15 ms for a key frame at a camera's cap, and 5 ms for a way round a cut."""
    return delay(source, receiver) + JITTER + 20 * MS <= 0.6 * DEADLINE
