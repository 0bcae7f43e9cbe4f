"""Probes of what enters and leaves a meeting: docs/minutes.md and docs/streams.md."""
import re
import signal
import socket
import subprocess
import time
from html import unescape
from pathlib import Path

from basics import text_of
from probes_rooms import divide, on_a_disk, writes
from room import Room, given, need, probe, soon
from rtsp_camera import RtspCamera
from voices import Listener, hum, seconds_of_sound

MARKUP, KEY = '"><blink a=1></table><!-- &lt;', "a-key-for-nobody"


@probe
def minutes(r: Room) -> None:
    """Markup wherever a user writes, a hidden message, a room, a private word, and a cut."""
    a, b, c = r.convene("abc")
    marked = r.start("d", "join", r.invitation, "--name", f"name {MARKUP}").wait_for("admitted")
    a.must("chair", "title", f"title {MARKUP}")
    given(marked.says(f"chat {MARKUP}") and c.says("secret by hiding"), "a message is not saved")
    a.must("chair", "ask", f"question {MARKUP}", f"choice {MARKUP}", "no")
    a.must("chair", "captioner", "a")
    a.must("caption", typed=f"speaker {MARKUP}\tcaption {MARKUP}\n")
    b.must("whisper", "a", "secret in private")
    divide(a, "b")
    given(soon(lambda: b.view().get("audience")) and writes(b, "secret in a room"), "b cannot write in its room")
    a.must("chair", "remove", "c", "--hide")
    for language in ("en", "es"):
        html = a.must("minutes", "--language", language)
        need("<blink" not in html and "<!--" not in html, "a user's text is markup in the minutes")
        for part in "name title chat question choice speaker caption".split():
            need(f"{part} {MARKUP}" in unescape(html), f"the minutes lack a {part}, or have changed it")
        need(not (shown := re.findall(r"secret [\w ]+", html)), f"the minutes show {shown}")
    with r.cut("b"):
        given(not a.run("chat", "--room", "main", "beyond the cut").returncode, "the majority saves nothing")
        need(b.run("minutes").returncode, "minutes that lack a saved message exit 0")
    need(soon(lambda: "beyond the cut" in b.run("minutes").stdout, 30), "the minutes lack a message after a cut")


@probe
def stream_out(r: Room) -> None:
    """An RTMP server that takes all, one that dies, and one that stalls."""
    a, b, c = r.convene("abc", "--deadline-ms", "1000")
    hum(r, "c")
    ear, address = Listener(r, "b"), f"rtmp://127.0.0.1:1936/app/{KEY}"
    for fault in (None, signal.SIGKILL, signal.SIGSTOP):
        server = r.launch("server.log", *f"ffmpeg -v error -y -listen 1 -i {address} -c copy out.flv".split())
        time.sleep(2)
        stream = b.spawn("record.txt", "record", address, "--height", "360")
        need(soon(lambda: a.view().get("streaming") == [b.id()]), "the meeting is not told of a stream")
        time.sleep(5)
        need(KEY not in text_of(f"/proc/{stream.pid}/cmdline") + str(a.view()), "the key is shown")
        server.send_signal(fault) if fault else stream.send_signal(signal.SIGINT)
        need(ear.count_for(c.id(), 3) > 100, "the stream holds up its node")
        need(stream.wait(90) == bool(fault), f"after {fault}, record exits {stream.returncode}")
        need(fault or server.wait(20) is not None and seconds_of_sound("out.flv") > 3, "the server got no sound")
        need(soon(lambda: "streaming" not in a.view()), "a stream that has ended is still shown")
        server.kill()
    need(text_of("record.txt").count("has broken off") == 2, "a failure has no reason")
    need(not (files := on_a_disk(KEY, *"abc", "record")), f"the key is in {files}")


@probe
def stream_in(r: Room) -> None:
    """An RTSP camera by TCP and by UDP, which stalls, spoils its pictures and dies. Then bad senders."""
    a, b = r.convene("ab", "--deadline-ms", "1000")
    camera, ear, logs = RtspCamera(r), Listener(r, "a"), ""

    def publish(*words: str) -> subprocess.Popen[bytes]:
        Path("publish.txt").write_text("")
        return b.spawn("publish.txt", "publish", *words)

    def ends(what: str, process: subprocess.Popen[bytes], code: int) -> None:
        nonlocal logs
        need(soon(lambda: process.poll() is not None, 30), f"{what}: publish goes on")
        logs += (log := text_of("publish.txt"))
        print(f"  {what}: exit {process.returncode}: {log.strip().splitlines()[-1:]}")
        need(process.returncode == code and (not code or "tidemesh: " in log), f"{what}: {process.returncode}, {log}")

    def is_heard(what: str) -> None:
        need(soon(lambda: ear.count_for(b.id(), 2) >= 90, 20), f"{what}: it is not heard: {text_of('publish.txt')}")

    for camera.only_udp, fault in (False, ""), (True, ""), (False, "is_stalled"), (False, "spoils"), (False, "dies"):
        what, process = f"RTSP, {'UDP' if camera.only_udp else 'TCP'} {fault}", publish(camera.address())
        is_heard(what)
        if fault == "dies":
            camera.viewer.shutdown(socket.SHUT_RDWR)
        else:
            for is_on in (True, False) * bool(fault):
                setattr(camera, fault, is_on)
                time.sleep(3)
            is_heard(f"{what}, afterwards")
            process.send_signal(signal.SIGINT)
        ends(what, process, bool(fault))
    process = publish(camera.address())
    is_heard("RTSP, again")
    camera.tears = True
    given(soon(lambda: camera.has_torn), "no picture has several packets")
    time.sleep(0.2)
    process.send_signal(signal.SIGINT)
    ends("RTSP, Ctrl-C in the middle of a picture", process, 0)
    ends("RTSP, a wrong password", publish(camera.address(KEY)), 1)

    srt = "srt://127.0.0.1:9000?passphrase="
    send = "ffmpeg -v error -re -f lavfi -i sine=900 -c:a aac -f mpegts".split()
    process = publish("--accept", srt + KEY)
    time.sleep(1)
    r.launch("sender.log", *send, srt + "another-secret").wait(30)
    sender = r.launch("sender.log", *send, srt + KEY)
    is_heard("SRT, after a sender with a wrong passphrase")
    sender.kill()
    ends("SRT, a sender that dies", process, 1)

    process = publish("--accept", f"rtmp://127.0.0.1:1935/live/{KEY}")
    time.sleep(1)
    with socket.create_connection(("127.0.0.1", 1935)) as stranger:
        stranger.sendall(b"GET / HTTP/1.1\r\n\r\n" * 200)
        ends("RTMP, a browser's request", process, 1)
    need(not re.search(f"{KEY}|p%40ss|p@ss", logs + b.log()), "a key or a password is printed")


@probe
def stream_and_rooms(r: Room) -> None:
    """HLS of the main room has no sound of a working group, into which a stream comes."""
    a, b, c = r.convene("abc", "--deadline-ms", "1000")
    divide(a, "bc")
    given(soon(lambda: b.view().get("audience")), "b is not in its room")
    camera, inside = RtspCamera(r), Listener(r, "c")
    streams = [member.spawn("record.txt", "record", f"{member.name}.m3u8", "--height", "360") for member in (a, c)]
    need(soon(lambda: b.view().get("streaming") == [c.id()]), f"the room is told of {b.view().get('streaming')}")
    b.spawn("publish.txt", "publish", camera.address())
    need(soon(lambda: inside.count_for(b.id(), 5) >= 200, 30), "a stream is not heard in its room")
    for stream in streams:
        stream.send_signal(signal.SIGINT)
    need([stream.wait(60) for stream in streams] == [0, 0], f"record fails: {text_of('record.txt')}")
    need(seconds_of_sound("c.m3u8") > 4, "the room's own stream has no sound")
    need(seconds_of_sound("a.m3u8") == 0, "the main room's stream has a working group's sound")
