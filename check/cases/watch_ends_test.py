"""The manual's `watch | ffmpeg` records a feed that stops for 12 s.
  cut    its node is cut off
  mute   only its speech is recorded, and a chair mutes it
In the control that takes 4 s.
"""

import re
import signal
import subprocess
import time

from basics import ROOT, given, text_of


def story(r, control, *variant):
    seconds, by_mute = 4 if control else 12, "mute" in variant
    chair = r.start("chair", "host", "--title", "call").wait_for("admitted")
    drone = r.start("Drone", "join", chair.invite()).wait_for("admitted")
    drone.spawn("publish.log", "publish", "--vp8", "5004", "--opus", "5006")
    r.launch(
        "ffmpeg.log",
        *(
            "ffmpeg -v error -re -t 200 -f lavfi -i testsrc=320x180:r=25 -re -t 200 -f lavfi -i sine -an -c:v "
            "libvpx -deadline realtime "
            "-cpu-used -6 -lag-in-frames 0 -threads 1 -b:v 200k -maxrate 200k -bufsize 100k -g 50 -f rtp "
            "rtp://127.0.0.1:5004 "
            "-vn -c:a libopus -b:a 32k -f rtp rtp://127.0.0.1:5006"
        ).split(),
    )
    time.sleep(3)
    watch = chair.spawn(
        "watch.log",
        "watch",
        "Drone",
        *([] if by_mute else ["--video", "6004"]),
        "--speech",
        "6006",
        stdout=subprocess.PIPE,
    )
    manual = text_of(ROOT / "docs/ffmpeg.md").replace("\\\n", "")
    flags = re.search(r"test: record-both.*?ffmpeg (.*?recording.mkv)", manual, re.S)[1].replace("-t 5", "")
    ffmpeg = r.launch("recorder.log", "ffmpeg", "-v", "warning", *flags.split(), stdin=watch.stdout)
    watch.stdout.close()
    time.sleep(10)
    given(ffmpeg.poll() is None and watch.poll() is None, "the recording does not begin")
    if by_mute:
        chair.must("chair", "mute", "Drone")
    else:
        heal = r.sever(["Drone"])
    time.sleep(seconds)
    chair.must("chair", "unmute", "Drone") if by_mute else heal()
    time.sleep(15)
    codes = watch.poll(), ffmpeg.poll()
    ffmpeg.send_signal(signal.SIGINT)
    ffmpeg.wait(30)
    last = max(
        map(
            float,
            subprocess.run(
                "ffprobe -v error -show_entries packet=pts_time -of default=nw=1:nk=1 recording.mkv".split(),
                capture_output=True,
                text=True,
            ).stdout.split(),
        )
    )
    return last < 12 + seconds and codes[0] in (0, None), (
        f"after a {'mute' if by_mute else 'cut'} of {seconds} s the file ends at {last:.0f} s of "
        f"{25 + seconds}; exit of watch and of ffmpeg before Ctrl-C: {codes}; "
        f"watch said {text_of('watch.log').splitlines()[1:]}, and ffmpeg {text_of('recorder.log').splitlines()[-1:]}"
    )
