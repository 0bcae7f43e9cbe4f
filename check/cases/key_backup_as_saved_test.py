"""The backup of the organiser's key, as Windows saves it: with a byte order mark, or as UTF-16.

`import-key` must take it, or name the cause.
Control: plain UTF-8 with CRLF.
"""

import re
import subprocess

from basics import PROGRAM


def story(r, control):
    r.cap = 0
    amara, ben = r.convene(["Amara", "Ben"])
    key = amara.must("chair", "export-key").strip() + "\r\n"
    wrong = {}
    for encoding in ["utf-8"] if control else ["utf-8-sig", "utf-16"]:
        done = subprocess.run(
            [PROGRAM, "chair", "import-key", "--state", ben.state],
            input=key.encode(encoding),
            capture_output=True,
            timeout=60,
        )
        said = done.stderr.decode(errors="replace").strip()
        if done.returncode and not re.search("UTF|BOM|byte.order|encod", said, re.I):
            wrong[encoding] = said
    return bool(
        wrong
    ), f"refused as {' and '.join(wrong)}: {said}" if wrong else "the key was taken, or the cause was named"
