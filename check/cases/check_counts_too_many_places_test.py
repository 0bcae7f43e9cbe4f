"""`chair check` must count no more places for guests than the nodes would give, and say yes only if all fit.

limit   two relays with `--guests 5`, and 30 guests are expected with one camera
plain   no `--guests`: two relays, which take 64 each, and three members with 3 Mbit/s; 180 guests with four cameras
Control: forty cameras are expected instead.
"""

import re
import time


def story(r, control, *variant):
    r.cap = 0
    is_plain = variant[0] == "plain"
    home = ["--cap-kbps", "3000"] if is_plain else ["--guests", "0"]
    nodes = r.convene(["Amara", "Ben", "Cy"], flags=lambda _: home)
    for name in ("Relay 1", "Relay 2"):
        r[name].start("join", r.invitation, "--relay", "--cap-kbps", "250000", *([] if is_plain else ["--guests", "5"]))
    time.sleep(12)
    # A member with 3 Mbit/s is allowed twelve, which is its whole line for speech alone.
    guests, cameras, most = (180, 4, 2 * 64 + 3 * 12) if is_plain else (30, 1, 10)
    done = nodes[0].run(
        "chair",
        "check",
        "--people",
        str(guests + 3),
        "--guests",
        str(guests),
        "--cameras",
        str(40 if control else cameras),
    )
    places = int(re.search(r"Places for guests +(\d+)", done.stdout)[1])
    says_yes = "Yes" in done.stdout
    return (
        places > most or says_yes,
        f"the nodes take {most} guests at most; for {guests} it counts {places} places, and says "
        f"{'yes' if says_yes else 'not yes'}",
    )
