"""Probes of what leaves a meeting: docs/minutes.md and docs/streams.md."""
import re
import signal
import time
from html import unescape

from basics import text_of
from probes_rooms import divide, on_a_disk, writes
from room import Room, given, need, probe, soon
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
        given(a.says("beyond the cut"), "the majority saves nothing")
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
