"""One verdict for each promise that is checked. README.md explains each name."""

ALWAYS = ("exact", "order", "never-late", "play-by", "skips-reported", "only-watched", "publish-answered", "clock",
          "stalled-client", "identity", "rejoins", "no-crash", "leave", "strangers", "wire", "permissions", "secrets",
          "members", "target-range", "memory", "bad-requests", "messages", "disk", "page", "honest", "status")
TIMING = ("on-time", "recovery", "caps", "steady", "full-rate", "rate-cut", "fair", "mixes", "starved", "still",
          "longer-path")
# What the second story is held to. The last five are its own.
CHAIRED = ("exact", "order", "never-late", "play-by", "skips-reported", "only-watched", "publish-answered", "clock",
           "no-crash", "honest", "memory", "caps", "thumbnails", "silenced", "shut-out", "chat-exact", "chat-kept")


class Verdict:
    def __init__(self):
        self.checked, self.breaches = 0, []

    def expect(self, held, complaint):
        """`complaint` is text, or a function that makes it."""
        self.checked += 1
        if not held:
            self.breaches.append(complaint() if callable(complaint) else complaint)


def new_verdicts():
    return {name: Verdict() for name in ALWAYS + TIMING + CHAIRED}


def outcome(name, verdict, host_kept_up):
    if name in (*TIMING, "thumbnails") and not host_kept_up:
        return "invalid"
    if not verdict.checked:
        return "UNTESTED"
    return "BROKEN" if verdict.breaches else "held"
