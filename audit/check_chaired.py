"""What the documents promise of thumbnails, a chair's orders and chat. check_frames.py has promises 1 and 2."""
import collections

import check_nodes
import check_timing
from api import SECOND, SPEECH, THUMBNAIL, VIDEO
from chaired import STEADY
from record import of_kind
from timeline import Timeline

# The documents give no time for either, so these are the audit's own bounds.
ORDER_ARRIVES, CHAT_ARRIVES = 2 * SECOND, 10 * SECOND
FORBIDDEN = {"mute": (SPEECH,), "camera": (VIDEO, THUMBNAIL), "remove": (VIDEO, SPEECH, THUMBNAIL)}


def check_thumbnails(record, verdict):
    """Promise 3 for those whose tiles are always small. Returns the share that they played."""
    ordered = {node for _, action, node in of_kind(record.story, "order") if THUMBNAIL in FORBIDDEN[action]}
    pairs = collections.defaultdict(lambda: [0, 0])
    for receiver, sent, got in check_timing.covered_frames(record, Timeline(record)):
        if receiver in STEADY and sent.track == THUMBNAIL and sent.node not in ordered:
            pairs[f"thumbnail from {sent.node} to {receiver}"][got] += 1
    check_timing.check_shares(pairs, verdict)
    return sum(got for _, got in pairs.values()) / max(1, sum(map(sum, pairs.values())))


def check_orders(record, verdicts):
    for given, action, subject in of_kind(record.story, "order"):
        since = given + ORDER_ARRIVES
        said = {text for (node, _), rows in record.clients.items() if node != subject
                for at, text in of_kind(rows, "said") if at > since}
        for (node, role), rows in record.clients.items():
            frames = [(row[1], record.sent[row[5]]) for row in rows
                      if row[0] == "frame" and row[1] > since and row[5] in record.sent]
            if node != subject:
                got = [at for at, sent in frames if sent.node == subject and sent.track in FORBIDDEN[action]]
                verdicts["silenced"].expect(not got, lambda: f"{record.when(got[0])}, node {node} ({role}) got "
                                                             f"{len(got)} frames of node {subject} after '{action}'")
            elif action == "remove":
                got = [at for at, _ in frames] + [at for at, _, text, *_ in of_kind(rows, "chat") if text in said]
                verdicts["shut-out"].expect(not got, lambda: f"{record.when(min(got))}, node {node} got {len(got)} "
                                                             "frames or messages after it was removed")


def check_chat(record, verdicts):
    authors, places, confirmed = {}, {}, set()
    for rows in record.clients.values():
        for kind, at, *fields in rows:
            if kind == "welcome":
                source = fields[0]
            elif kind == "said":
                authors[fields[0]] = source
            elif kind == "chat" and fields[3] == "sent" and at < record.ended - CHAT_ARRIVES:
                confirmed.add(fields[1])
    absent = {node for _, action, node in of_kind(record.story, "order") if action == "remove"}
    for (node, role), rows in record.clients.items():
        for at, source, text, place, _ in of_kind(rows, "chat"):
            verdicts["chat-exact"].expect(authors.get(text) == source and places.setdefault(text, place) == place,
                                          lambda: f"{record.when(at)}, node {node}: wrong author or place: {text}")
        lives = [(row[0], row[1]) for row in record.story if row[0] in ("start", "kill") and row[2] == node]
        if role in ("main", "switcher") and node not in absent and lives and lives[-1][0] == "start":
            shown = {text for at, _, text, *_ in of_kind(rows, "chat") if at > lives[-1][1]}
            for text in confirmed:
                verdicts["chat-kept"].expect(text in shown, lambda: f"node {node} ends without '{text}', shown as sent")


def check(record, verdicts):
    check_nodes.check_ends(record, verdicts)
    check_timing.check_caps(record, verdicts["caps"])
    check_orders(record, verdicts)
    check_chat(record, verdicts)
    return check_thumbnails(record, verdicts["thumbnails"])
