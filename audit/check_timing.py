"""Promises 3 and 4, and whether the audit itself kept up well enough for them to count."""
import bisect
import collections
import itertools
import statistics

import cast
from api import MS, SECOND
from network import BIN
from record import of_kind, played
from timeline import Timeline, within

TRACKS = ("video", "speech", "thumbnail")
MOST_LAG_MS = 10
ABOUT_A_SECOND = 1500 * MS


def lag_ms(rows):
    """The 99.9th percentile of how late the audit moved a datagram, or woke for a frame."""
    counts = collections.Counter()
    for _, histogram in of_kind(rows, "lag"):
        counts.update(dict(histogram))
    totals = itertools.accumulate(counts[ms] for ms in sorted(counts))
    enough = 0.999 * counts.total()
    return next((ms for ms, total in zip(sorted(counts), totals) if total >= enough), 0)


def own_lag(record):
    clients = [rows[-1] for (_, role), rows in record.clients.items() if role != "stalled"]
    return {"network_ms": lag_ms(record.network), "clients_ms": lag_ms(clients),
            "overflows": of_kind(record.story, "overflows")[0][1]}


def kept_up(lag):
    return max(lag["network_ms"], lag["clients_ms"]) <= MOST_LAG_MS and not lag["overflows"]


def covered_frames(record, timeline):
    """Yields (receiver, frame, was it played) for every eligible, scored frame outside grace."""
    by_source = collections.defaultdict(list)
    for digest, sent in record.sent.items():
        if not within(timeline.graces, sent.at):
            by_source[sent.node].append((digest, sent))
    for (receiver, role), rows in record.clients.items():
        digests = {row[5] for row in rows if played(row)}
        for source, frames in by_source.items():
            if role == "main" and source != receiver and cast.eligible(source, receiver):
                unscored = timeline.unscored(source, receiver)
                yield from ((receiver, sent, digest in digests) for digest, sent in frames
                            if not within(unscored, sent.at))


def check_shares(groups, verdict):
    for name, (missed, got) in sorted(groups.items(), key=lambda group: group[1][1] / sum(group[1])):
        if got + missed >= 300:
            verdict.expect(got >= 0.98 * (got + missed), f"{name} played {got} of {got + missed}")


def check_on_time(record, timeline, verdicts):
    pairs, windows = (collections.defaultdict(lambda: [0, 0]) for _ in range(2))
    after_graces = timeline.after_graces()
    for receiver, sent, got in covered_frames(record, timeline):
        pairs[f"{TRACKS[sent.track]} from {sent.node} to {receiver}"][got] += 1
        for begin, end in after_graces:
            if begin <= sent.at < end:
                window = f"2 s from {record.when(begin)}: {TRACKS[sent.track]}"
                windows[f"{window} to {receiver}"][got] += 1
                windows[f"{window} from {sent.node}"][got] += 1
    check_shares(pairs, verdicts["on-time"])
    check_shares(windows, verdicts["recovery"])
    return sum(got for _, got in pairs.values()) / max(1, sum(map(sum, pairs.values())))


def check_caps(record, verdict):
    """A window of 1 s slides in steps of 5 ms. A lower cap binds windows that begin 1 s after it was told.

    A higher one may be used at once, so it binds those that end after it was told.
    """
    offered, caps = collections.defaultdict(collections.Counter), collections.defaultdict(list)
    for _, node, bins in of_kind(record.network, "offered"):
        offered[node].update(dict(bins))
    for kind, at, *fields in record.story:
        if kind == "start":
            caps[fields[0]].append((at, fields[-1]))
        elif kind == "cap":
            node, kbps = fields
            caps[node].append((at - SECOND if kbps > caps[node][-1][1] else at + SECOND, kbps))
    width = SECOND // BIN
    for node, bins in offered.items():
        if not bins:
            continue
        first, worst = caps[node][0][0] // BIN + 1, collections.defaultdict(float)
        totals = [0, *itertools.accumulate(bins[index] for index in range(first, max(bins) + width))]
        for step, (before, after) in enumerate(zip(totals, totals[width:])):
            at = (first + step) * BIN
            kbps = [kbps for since, kbps in caps[node] if since <= at][-1]
            second = (at - record.began) // SECOND
            worst[second] = max(worst[second], (after - before) / 125 / kbps)
        for second, share in worst.items():
            verdict.expect(share <= 1, f"{second} s, node {node}: sent {share:.1%} of its cap")


def targets_of(record, node):
    return [(0, 0), *of_kind(record.clients.get((node, "main"), []), "target")]


def target_at(targets, at):
    return targets[bisect.bisect(targets, at, key=lambda target: target[0]) - 1][1]


def check_targets(record, timeline, verdicts):
    scarce = collections.defaultdict(list)
    for node in cast.CAMERAS:
        targets = targets_of(record, node)
        for begin, end in timeline.quiet_stretches():
            if len(targets) == 1 or within(timeline.away[node], begin):
                continue
            samples = [target_at(targets, at) for at in range(begin, end, 10 * MS)]
            seconds = [statistics.fmean(samples[step:step + 100]) for step in range(0, len(samples) - 99, 10)]
            mean, where = statistics.fmean(samples), f"{record.when(begin)} to {record.when(end)}, camera {node}"
            verdicts["steady"].expect(0.95 * mean <= min(seconds) and max(seconds) <= 1.05 * mean,
                                      f"{where}: target from {min(seconds):.0f} to {max(seconds):.0f}, mean {mean:.0f}")
            verdicts["still"].expect(min(samples) == max(samples), f"{where}: from {min(samples)} to {max(samples)}")
            if within(timeline.shortages, begin):
                scarce[begin].append(round(mean))
            else:
                verdicts["full-rate"].expect(mean >= 0.95 * cast.CEILING_KBPS, f"{where}: mean target {mean:.0f}")
    for begin, means in scarce.items():
        verdicts["fair"].expect(min(means) >= 0.9 * max(means), f"from {record.when(begin)}: mean targets {means}")


def check_rate_cuts(record, timeline, verdict):
    for (begin, _), node in itertools.product(timeline.shortages, cast.CAMERAS):
        if len(targets := targets_of(record, node)) > 1:
            target = target_at(targets, begin + ABOUT_A_SECOND)
            verdict.expect(target < 0.95 * cast.CEILING_KBPS, f"{record.when(begin)}, camera {node}: still at {target}")


def check_mixes(record, verdict):
    for at, phone, guardians, counts in of_kind(record.story, "guardians"):
        verdict.expect(guardians, f"{record.when(at)}: nobody sends mixes to {phone}; (sender, mixes) are {counts}")


def check_starved(record, verdict):
    """Compares the last status before a node was starved with the last before it was fed again."""
    starvings, statuses = of_kind(record.story, "starve"), of_kind(record.story, "status")
    for (begin, node, _), (end, *_) in zip(starvings[::2], starvings[1::2]):
        uploads = [(at, status["upload_kbps"]) for at, other, status, _ in statuses if other == node]
        before, after = ([kbps for at, kbps in uploads if at < until][-1] for until in (begin, end))
        verdict.expect(after <= 0.75 * before, f"{record.when(end)}, node {node}: {before} kbit/s became {after}")


def check_longer_path(record, verdict):
    """Compares what a node believes while its line is slower both ways with its last status before that."""
    statuses = of_kind(record.story, "status")
    for begin, node, _ in of_kind(record.story, "slow")[::2]:
        before = [status["capacity_kbps"] for at, other, status, _ in statuses if other == node and at < begin][-1]
        for at, other, kbps in of_kind(record.story, "capacity"):
            if other == node:
                verdict.expect(kbps >= before, f"{record.when(at)}, node {node}: {before} kbit/s became {kbps}")


def check(record, verdicts):
    """Returns the share of covered frames that were played."""
    timeline = Timeline(record)
    check_caps(record, verdicts["caps"])
    check_targets(record, timeline, verdicts)
    check_rate_cuts(record, timeline, verdicts["rate-cut"])
    check_mixes(record, verdicts["mixes"])
    check_starved(record, verdicts["starved"])
    check_longer_path(record, verdicts["longer-path"])
    return check_on_time(record, timeline, verdicts)
