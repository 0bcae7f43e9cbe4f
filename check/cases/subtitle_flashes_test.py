"""One sentence of 150 letters is captioned during a recording. The subtitles are then put into the film with the
command in docs/captions.md. In the control the sentence has under 120 letters.
"""

import re
import signal
import time

from basics import given, sh, soon, text_of


MOST_LETTERS_A_SECOND = 40


def seconds(text):
    hours, minutes, rest = map(float, text.replace(",", ".").split(":"))
    return 3600 * hours + 60 * minutes + rest


def story(r, control):
    amara = r.start("Amara", "host")
    amara.must("chair", "captioner", "Amara")
    recorder = amara.spawn("record.log", "record", "call.mp4", "--height", "360")
    given(soon(lambda: "Recording" in text_of("record.log"), 30), "it does not record")
    time.sleep(2)
    sentence = "Do not send any trucks over the north bridge before the engineers have looked at both of its piers"
    if not control:
        sentence += " and have told the logistics desk that it is safe to use"
    amara.must("caption", typed=sentence + "\n")
    time.sleep(13)
    recorder.send_signal(signal.SIGINT)
    recorder.wait(60)
    sh("ffmpeg -v error -i call.mp4 -i call.vtt -c copy -c:s mov_text both.mp4")
    found = given(re.findall(r"(\S+) --> (\S+)\n(.*)", sh("ffmpeg -v error -i both.mp4 -f srt -")), "no subtitles")
    cues = [(len(text), seconds(end) - seconds(start)) for start, end, text in found]
    seen = "; ".join(f"{letters} letters are shown for {shown:.2f} s" for letters, shown in cues)
    return any(letters > MOST_LETTERS_A_SECOND * shown for letters, shown in cues), seen
