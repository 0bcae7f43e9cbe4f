"""What the documents say about nodes' lives, their folders and logs, and strangers."""
import math

import cast
from api import SECOND
from meeting import decode_invitation
from record import of_kind, played

LONGEST_DATAGRAM = 1232
MOST_MEMORY = 100 << 20


def check_starts(record, verdicts):
    starts = of_kind(record.story, "start")
    for at, node, disk, _ in starts:
        rows = record.clients.get((node, "main")) or record.clients[node, "switcher"]
        until = min((then for then, other, *_ in starts if other == node and then > at), default=math.inf)
        where = f"{record.when(at)}, node {node} with its {disk} folder"
        verdicts["rejoins"].expect(any(played(row) and at < row[1] < until for row in rows), f"{where}: never played")
        before = [row for row in of_kind(rows, "welcome") if row[0] < at]
        after = [row for row in of_kind(rows, "welcome") if row[0] > at]
        if before and after:
            # The backup is from its first run, and it may have had another identity since.
            same = before[0 if disk == "old" else -1][1] == after[0][1]
            verdicts["identity"].expect(same == (disk in ("own", "old")), f"{where}: same identity is {same}")
    streams = [stream for rows in record.clients.values() for _, stream, number, _ in of_kind(rows, "published")
               if number == 0]
    verdicts["identity"].expect(len(streams) == len(set(streams)), "a stream's number was used twice")


def check_ends(record, verdicts):
    deaths = of_kind(record.story, "died")
    verdicts["no-crash"].expect(not deaths, f"died unasked (time, node, code): {deaths}")
    for _, node, code in of_kind(record.story, "left"):
        verdicts["leave"].expect(code == 0, f"node {node} left with exit code {code}")
    statuses = of_kind(record.story, "status")
    for at, node, _, memory in statuses:
        verdicts["memory"].expect(memory <= MOST_MEMORY, f"{record.when(at)}, node {node}: {memory >> 20} MB")
    for [called] in of_kind(record.story, "roll-call"):
        present = [(node, status) for at, node, status, _ in statuses if called <= at < called + 5 * SECOND]
        for node, status in present:
            verdicts["members"].expect(status["joined"] and status["members"] == len(present),
                                       f"{record.when(called)}, node {node}: {status['members']} of {len(present)}")
    for at, node, status, _ in statuses:
        spoilt = status["counters"]["corrupt_frames"] + status["counters"]["bad_messages"]
        verdicts["honest"].expect(not spoilt, f"{record.when(at)}, node {node} blamed honest members {spoilt} times")


def check_statuses(record, verdict):
    """A node shows the cap that it was last given, believes in no more, and is gateway to no more than there is."""
    caps = {}
    for kind, at, *fields in record.story:
        if kind in ("start", "cap"):
            caps[fields[0]] = fields[-1]
        elif kind == "status":
            node, status, _ = fields
            cap, capacity, streams = (status[key] for key in ("cap_kbps", "capacity_kbps", "streams_relayed"))
            where = f"{record.when(at)}, node {node}"
            verdict.expect(capacity <= cap == caps[node], f"{where}: told {caps[node]}, shows {capacity} of {cap}")
            verdict.expect(streams <= len(cast.CAMERAS) + len(cast.SPEAKERS), f"{where}: gateway for {streams} streams")


def check_wire(record, verdicts):
    for _, kind, sent, answered in of_kind(record.stranger, "flood"):
        verdicts["strangers"].expect(answered <= (sent if kind == "knock" else 0),
                                     f"{sent} bytes of kind '{kind}' drew {answered} in reply")
    for _, _, longest, readable in of_kind(record.network, "datagrams"):
        verdicts["wire"].expect(longest <= LONGEST_DATAGRAM, f"a datagram of {longest} bytes")
        verdicts["wire"].expect(not readable, f"{readable} datagrams showed a name or a frame in the clear")


def check_files(folder, verdicts):
    states = [folder / f"state-{node}" for node in cast.NODES]
    for state in filter(lambda state: state.exists(), states):
        for path in (state, *state.rglob("*")):
            verdicts["permissions"].expect(not path.stat().st_mode & 0o077, f"others can reach {path}")
    secret, _ = decode_invitation((states[cast.CROWDED] / "store/meeting").read_text().strip())
    for node, state in enumerate(states):
        log = (folder / f"node-{node}.log").read_text()
        keys = [word for word in (state / "store/identity").read_text().split() if len(word) > 30]
        secrets = ("tidemesh1_", secret.hex(), *keys)
        verdicts["secrets"].expect(not any(text in log for text in secrets), f"node {node} logged a secret")


def check(record, verdicts):
    check_starts(record, verdicts)
    check_ends(record, verdicts)
    check_statuses(record, verdicts["status"])
    check_wire(record, verdicts)
