"""A crash tears the last record of the log. That must cost nothing else: a later call's transcript is whole.

Control: the record is not torn.
"""

import glob
import os
import time


def story(r, control):
    r.cap = 0
    amara, ben = r.convene(["Amara", "Ben"])
    time.sleep(3)
    r.stop(amara.name)
    log = glob.glob(f"{amara.state}/store/*.log")[0]
    if not control:
        os.truncate(log, os.path.getsize(log) - 5)
    amara.start("host").sees(2)
    amara.must("chair", "captioner", "Amara")
    amara.must("caption", typed="One.\nTwo.\n")
    ben.leave()  # if anybody stayed, the saved transcript could have more
    amara.leave()
    done = amara.run("transcript")
    return (
        done.returncode != 0 or len(done.stdout.splitlines()) != 2,
        f"the transcript has {len(done.stdout.splitlines())} of 2 lines, and the command exits {done.returncode}",
    )
