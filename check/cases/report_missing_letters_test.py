"""A member with an Amharic name is recorded on a machine that has only the DejaVu fonts. The name comes out as boxes,
so the recorder must say that it lacks a font. In the control the name is Latin.
"""

import signal
import time
from pathlib import Path

from basics import given, sh, soon, text_of


def story(r, control):
    name, fonts = "Abebe" if control else "\u12a0\u1260\u1260", Path("fonts.conf").resolve()
    fonts.write_text(
        f"<fontconfig><dir>/usr/share/fonts/truetype/dejavu</dir> <cachedir>{fonts}.cache</cachedir></fontconfig>"
    )
    r.environment["FONTCONFIG_FILE"] = str(fonts)
    has = lambda letter: bool(sh(f"FONTCONFIG_FILE={fonts} fc-list :charset={ord(letter):x}"))
    given(has("A"), "DejaVu is missing")
    amara = r.start("Amara", "host")
    speaker = r.start("speaker", "join", amara.invite(), "--name", name)
    amara.id_of(name)
    sh("ffmpeg -v error -f lavfi -i color=navy:s=320x180:r=10 -t 20 -c:v libvpx -g 10 camera.ivf")
    with open("camera.ivf") as camera:
        speaker.spawn("publish.log", "publish", "--ivf", stdin=camera)
    recorder = amara.spawn("record.log", "record", "call.mp4", "--height", "720")
    given(soon(lambda: "Recording" in text_of("record.log"), 30), "it does not record")
    time.sleep(6)
    recorder.send_signal(signal.SIGINT)
    recorder.wait(60)
    said = text_of("record.log")
    return not has(
        name[0]
    ) and "font" not in said.lower(), f"a font has the letters: {has(name[0])}; the recorder says {said!r}"
