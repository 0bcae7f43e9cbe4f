"""One press of a key must count once.
  info+event   each press comes as an RTP event and as a SIP INFO
  info+tone    each press comes as a SIP INFO, and its tone is left in the sound
In the control there is no INFO.
"""

import csv
import math
import re
import time

from basics import given, soon, text_of
from caller import Line, meeting_with_bridge, to_mu_law
from voices import Listener


ROWS, COLUMNS, PAD = (697, 770, 852, 941), (1209, 1336, 1477), "123456789*0#"


def play(line, keys):
    for key in keys:
        low, high = ROWS[PAD.index(key) // 3], COLUMNS[PAD.index(key) % 3]
        tone = bytes(
            to_mu_law(7000 * (math.sin(2 * math.pi * low * at / 8000) + math.sin(2 * math.pi * high * at / 8000)))
            for at in range(1280)
        )
        for at in range(0, len(tone), 160):
            line.script.put((0, 0, tone[at : at + 160]))
        time.sleep(0.4)


def story(r, control, *variant):
    chair, gate, provider = meeting_with_bridge(r)
    by_tone = "info+tone" in variant
    ear, line = Listener(r, "chair"), Line(provider, "15550100789", *(("0", ()) if by_tone else ()))

    def press(keys, with_info):
        for key in keys:
            play(line, key) if by_tone else line.press(key)
            if with_info:
                line.press_by_info(key)

    press(chair.pin(), not control)
    is_in = soon(lambda: chair.find("Tel. *789"), 4) is not None
    tries = text_of("phone.log").count("wrong PIN")
    if not is_in:
        press("*" + chair.pin(), False)
    who = given(soon(lambda: chair.find("Tel. *789")), "the caller does not get in at all")["id"]
    time.sleep(2)
    given(ear.count_for(who, 1), "the caller is not heard")
    question = re.search(r"\b[0-9a-f]{4,}\b", chair.must("chair", "ask", "Which depot?", *"ABCDEFGH"))[0]
    time.sleep(2)
    press("*72", not control)
    time.sleep(3)
    choices = [row["choice"] for row in csv.DictReader(chair.must("chair", "ballots", question).splitlines())]
    return not is_in or choices != ["B"], (
        f"the right PIN, keyed once, let the caller in: {is_in}, and counted as {tries} wrong tries; "
        f"*7 2 among A to H was counted as {choices}"
    )
