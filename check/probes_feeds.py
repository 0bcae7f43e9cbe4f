"""Probes of docs/ffmpeg.md: a page's camera in other programs, and the end of a feed."""
import re
import signal
import subprocess
import time

from basics import sh, text_of
from browser import Chromium, Tab, gather, guest_link
from room import HERE, Room, given, need, probe, soon
from voices import Listener, seconds_of_sound

SCENE = "color=0xc83c28:s=640x360:r=15:d=4[wall];color=white:s=80x80[square];[wall][square]overlay=t*140:140:shortest=1"
GSTREAMER = ("gst-launch-1.0 -e udpsrc address=127.0.0.1 port=6008 caps=application/x-rtp,encoding-name=VP9 "
             "! rtpvp9depay ! matroskamux ! filesink location=gstreamer.mkv")
WIDTH, HEIGHT = 64, 36


def seconds_of_scene(file: str) -> int:
    """In how many of its seconds the wall is red, and the square has moved."""
    command = f"ffmpeg -v error -i {file} -vf fps=1,scale={WIDTH}:{HEIGHT} -pix_fmt rgb24 -f rawvideo -"
    pixels = subprocess.run(command.split(), stdin=subprocess.DEVNULL, capture_output=True).stdout
    places = []
    for at in range(3 * WIDTH * HEIGHT // 2, len(pixels), 3 * WIDTH * HEIGHT):
        row = [pixels[at + 3 * x:at + 3 * x + 3] for x in range(WIDTH)]
        is_red = sum(red > 170 and green < 90 for red, green, _ in row) > WIDTH * 0.7
        places.append(next((x for x, pixel in enumerate(row) if min(pixel) > 200), None) if is_red else None)
    return sum(place is not None and place != before for before, place in zip([None, *places], places))


@probe
def page_camera(r: Room) -> None:
    """A Chromium guest's VP9 goes to a file, HLS, IVF, ffmpeg and GStreamer. Its host dies midway."""
    gather(r, hosts="b", others="d")
    a = r["a"]
    sh(f"ffmpeg -v error -f lavfi -i '{SCENE}' -pix_fmt yuv420p camera.y4m")
    page = Tab(Chromium(r, "guest", "--use-file-for-fake-video-capture=camera.y4m"))
    page.join(guest_link(r.invite("b")), "Gil").press("Start camera")
    given(soon(lambda: (a.find("Gil") or {}).get("camera"), 45), "the camera does not start")
    r.start("c", "join", r.invitation)
    time.sleep(8)
    with open("watched.ivf", "w") as ivf:
        programs = [a.spawn("programs.txt", "watch", "Gil", "--ivf", stdout=ivf)]
    programs += [a.spawn("programs.txt", "record", file, "--height", "360") for file in ("call.mp4", "call.m3u8")]
    described = a.spawn("programs.txt", "watch", "Gil", "--video", "6004", stdout=subprocess.PIPE)
    a.spawn("programs.txt", "watch", "Gil", "--video", "6008")
    manuals = re.findall(r"(ffmpeg -protocol_whitelist .*) -t 5", text_of(str(HERE.parent / "docs/ffmpeg.md")))[-1]
    programs += [r.launch("programs.txt", *manuals.split(), "ffmpeg.mkv", stdin=described.stdout),
                 r.launch("programs.txt", *GSTREAMER.split())]
    time.sleep(15)
    r.stop("b")
    time.sleep(20)
    for program in programs:
        program.send_signal(signal.SIGINT)
    codes = [program.wait(60) for program in programs]
    given("vp9" in sh("ffprobe -v error -show_entries stream=codec_name watched.ivf"), "the camera is not VP9")
    files = "watched.ivf", "call.mp4", "call.m3u8", "ffmpeg.mkv", "gstreamer.mkv"
    moving = {file: seconds_of_scene(file) for file in files}
    print(f"  of 35 s: {moving}; exits {codes}", flush=True)
    need(min(moving.values()) >= 25, f"of 35 s, so many show the camera: {moving}")


@probe
def feed_goodbye(r: Room) -> None:
    """ffmpeg comes and goes while `publish` stays. A recording is whole after its goodbye, and never after a crash."""
    a, b = r.convene("ab", "--deadline-ms", "1000")
    b.spawn("publish.txt", "publish", "--opus", "5006")
    ear = Listener(r, "a")
    for name, flags, ending, wanted in (("end", "-rtpflags send_bye -t 3", None, 0),
                                        ("ctrl-c", "-rtpflags send_bye", signal.SIGINT, 0),
                                        ("crash", "-rtpflags send_bye", signal.SIGKILL, 3),
                                        ("back", "-rtpflags send_bye -t 3", None, None),
                                        ("afterwards", "-rtpflags send_bye -t 3", None, 0),
                                        ("no-goodbye", "-t 3", None, 3)):
        recorder = a.spawn(f"{name}.txt", "record", f"{name}.mp4", "--height", "360")
        given(soon(lambda: b.view().get("recording")), "nothing is recorded")
        time.sleep(2)
        began = time.monotonic()
        feed = r.launch("ffmpeg.txt", *"ffmpeg -v error -re -f lavfi -i sine=900 -c:a libopus -application voip -ac 1 "
                        f"-b:a 32k {flags} -f rtp rtp://127.0.0.1:5006".split())
        if ending:
            given(soon(lambda: ear.count(b.id(), began) > 150, 20), "the feed is not heard")
            feed.send_signal(ending)
        feed.wait(30)
        time.sleep(5)
        recorder.send_signal(signal.SIGINT)
        code, kept = recorder.wait(60), seconds_of_sound(f"{name}.mp4")
        seen = f"{name}: exit {code}, with {kept} s: {text_of(f'{name}.txt').splitlines()[-1]}"
        print(f"  {seen}", flush=True)
        need(wanted in (code, None) and kept > 2.7, seen)
        given(soon(lambda: not b.view().get("recording")), "the recording does not end")
