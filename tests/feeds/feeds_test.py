"""The commands in docs/ffmpeg.md, run as written between two real nodes on loopback.

Only the ports change, so that tests can run side by side. What a command sent is found by running its
encoder again into a file: the settings are ones that give the same bytes every time.
"""

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TIDEMESH_BUILD", ROOT / "build"))
COMMANDS = dict(re.findall(r"<!-- test: (\S+) -->\n```sh\n(.*?)```", (ROOT / "docs/ffmpeg.md").read_text(), re.S))
PATIENCE_S = 120  # never waited out unless something is broken
CLIP_S = 60
ENOUGH_FRAMES = 60
ENOUGH_BYTES = 200_000  # four seconds of video

MAKE_CLIP = f"""ffmpeg -f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i anoisesrc=seed=1 -t {CLIP_S} \
  -c:v libx264 -preset ultrafast -b:v 400k -maxrate 400k -bufsize 400k -g 60 -slices 2 -c:a flac -strict -2 drone.mp4"""

# Turns a sending command into one that writes video.mkv and speech.mkv, as fast as it can.
INTO_FILES = [
    (r"^tidemesh publish .*&\n|-re ", ""),
    (r"-f ivf - \| tidemesh.*|-f rtp \S+5004", "video.mkv"),
    (r"(-rtpflags \S+ )?-f rtp \S+5006", "speech.mkv"),
    (r"videotestsrc is-live=true", f"videotestsrc num-buffers={30 * CLIP_S}"),
    (r"audiotestsrc is-live=true", f"audiotestsrc num-buffers={50 * CLIP_S}"),
    (r"rtpvp8pay .*5004", "matroskamux ! filesink location=video.mkv"),
    (r"rtpopuspay .*5006", "matroskamux ! filesink location=speech.mkv"),
]


def free_ports(test):
    """The first of eight in a row, below those that the kernel hands out.

    They lie unused for a while, so a TCP port of that number keeps other tests from choosing them meanwhile.
    """
    while True:
        first = random.randrange(10_000, 30_000, 8)
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(first, first + 8):
                held.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("0.0.0.0", port))
            test.enterContext(socket.socket()).bind(("127.0.0.1", first))
            return first


class Meeting(unittest.TestCase):
    """Two members, Drone and Desk, each with a shell of its own."""

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.ports = dict(zip(["5004", "5006", "6004", "6006"], range(first := free_ports(self), first + 8, 2)))
        flags = "--listen 127.0.0.1:0 --no-page --no-port-mapping --cap-kbps 20000 --quiet"
        self.start("Drone", f"tidemesh host --name Drone --deadline-ms 2000 {flags}")
        invitation = self.wait_for(lambda: self.run_as("Drone", "tidemesh invite").stdout.split())[-1]
        self.start("Desk", f"tidemesh join {invitation} --name Desk {flags}")
        self.wait_for(lambda: json.loads(self.run_as("Desk", "tidemesh status --json").stdout or "{}").get("joined"))

    def shell(self, member, command):
        home = self.folder / member
        return dict(
            args=["bash", "-o", "pipefail", "-c", re.sub(r"\b[56]00[46]\b", lambda m: str(self.ports[m[0]]), command)],
            env={"PATH": f"{BUILD}:{os.environ['PATH']}", "HOME": str(home)},
            cwd=self.folder,
            stdin=subprocess.DEVNULL,
        )

    def run_as(self, member, command):
        return subprocess.run(**self.shell(member, command), capture_output=True, text=True, timeout=PATIENCE_S)

    def output_of(self, command):
        done = self.run_as("Desk", command)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def start(self, member, command):
        process = subprocess.Popen(**self.shell(member, command), start_new_session=True)
        self.addCleanup(self.stop, process, signal.SIGKILL)
        return process

    def stop(self, process, how):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, how)
        process.wait(PATIENCE_S)

    def wait_for(self, look):
        until = time.monotonic() + PATIENCE_S
        while not (found := look()):
            self.assertLess(time.monotonic(), until, "waited in vain")
            time.sleep(0.1)
        return found

    def send(self, name, change=str):
        self.output_of(MAKE_CLIP)
        into_files = COMMANDS[name]
        for pattern, replacement in INTO_FILES:
            into_files = re.sub(pattern, replacement, into_files)
        self.output_of(into_files)
        self.start("Drone", change(COMMANDS[name]))

    def record_until_interrupted(self, name, file):
        recorder = self.start("Desk", COMMANDS[name])
        path = self.folder / file
        self.wait_for(lambda: path.exists() and path.stat().st_size > ENOUGH_BYTES)
        self.stop(recorder, signal.SIGINT)

    def checksums(self, file, options):
        lines = self.output_of(f"ffmpeg -i {file} {options} -fps_mode passthrough -f framemd5 -").splitlines()
        return [line.split(",")[5] for line in lines if not line.startswith("#")]

    def assert_identical(self, sent_file, recording, options):
        """A busy machine may miss frames, but each one recorded was sent, and in that order."""
        recorded = self.checksums(recording, options)
        self.assertGreaterEqual(len(recorded), ENOUGH_FRAMES)
        sent = iter(self.checksums(sent_file, options))
        for place, checksum in enumerate(recorded):
            self.assertTrue(checksum in sent, f"frame {place} of {len(recorded)} differs, with {options}")

    def assert_same_pictures(self, recording):
        self.assert_identical("video.mkv", recording, "-map 0:v")

    def assert_same_vp8(self, recording):
        self.assert_identical("video.mkv", recording, "-map 0:v -c copy -copyinkf")
        self.assert_same_pictures(recording)

    def assert_same_speech(self, recording):
        self.assert_identical("speech.mkv", recording, "-map 0:a -c copy")


class Ivf(Meeting):
    def test_frames_come_out_of_the_other_node_unchanged(self):
        self.send("send-ivf")
        self.record_until_interrupted("record-ivf", "recording.ivf")
        self.assert_same_vp8("recording.ivf")


class Vp8AndOpus(Meeting):
    def test_frames_come_out_of_the_other_node_unchanged(self):
        self.send("send-vp8")
        self.output_of(COMMANDS["record-both"])
        self.assert_same_vp8("recording.mkv")
        self.assert_same_speech("recording.mkv")

    def test_speech_can_be_watched_at_the_node_that_sends_it(self):
        self.send("send-vp8")
        self.start("Drone", "tidemesh watch Drone --speech 6006 > own.sdp")
        path = self.folder / "own.sdp"
        self.wait_for(lambda: path.exists() and "m=audio" in path.read_text())


class Thumbnail(Meeting):
    def test_it_reaches_a_small_tile_and_the_video_is_unchanged(self):
        self.send("send-thumbnail")
        self.record_until_interrupted("record-ivf", "recording.ivf")
        self.assert_same_vp8("recording.ivf")

        def status(member):
            return json.loads(self.run_as(member, "tidemesh status --json").stdout)

        hello, small_tile = b"\x01\x01\x00", b"\x11\x00" + bytes.fromhex(status("Drone")["id"]) + b"\x01"
        api = self.enterContext(socket.socket(socket.AF_UNIX))
        api.connect(str(next((self.folder / "Desk").rglob("api.sock"))))
        api.sendall(b"".join(len(request).to_bytes(4, "little") + request for request in (hello, small_tile)))
        self.wait_for(lambda: any(s["track"] == "thumbnail" and s["frames_played"] > 15 for s in status("Desk")["streams"]))


class H264(Meeting):
    def test_pictures_come_out_of_the_other_node_unchanged(self):
        self.send("send-h264")
        self.output_of(COMMANDS["record-video"])
        self.assert_same_pictures("recording.mkv")
        self.assertIn("IVF holds only VP8", self.run_as("Desk", COMMANDS["record-ivf"]).stderr)


class OddSenders(Meeting):
    def listen(self, port, take):
        """Hands on each datagram that comes to that port, until the test ends."""
        listener = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        listener.bind(("127.0.0.1", self.ports[port]))

        def read():
            with contextlib.suppress(OSError):
                while True:
                    take(listener, listener.recv(2000))

        threading.Thread(target=read, daemon=True).start()

    def test_pictures_are_whole_though_every_slice_is_marked(self):
        def mark(by, packet):
            by.sendto(packet[:1] + bytes([packet[1] | 0x80]) + packet[2:], ("127.0.0.1", self.ports["5004"]))

        self.listen("5006", mark)
        self.send("send-h264", lambda command: command.replace(":5004", ":5006"))
        self.output_of(COMMANDS["record-video"])
        self.assert_same_pictures("recording.mkv")

    def test_the_first_long_batch_of_sound_is_heard_whole(self):
        pictures, heard = [], []
        self.listen("6004", lambda _, packet: pictures.append(packet))
        self.listen("6006", lambda _, packet: heard.append(packet[13]))
        self.start("Drone", "tidemesh publish --vp8 5004 --opus 5006")
        self.start("Drone", "ffmpeg -v error -re -f lavfi -i color=size=64x36 -c:v libvpx -g 5 -lag-in-frames 0 -f rtp rtp://127.0.0.1:5004")
        self.start("Drone", "tidemesh watch Drone --video 6004 --speech 6006 > /dev/null")
        self.wait_for(lambda: pictures)
        sender = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        for number in range(100):
            header = b"\x80\x6f" + number.to_bytes(2, "big") + (960 * number).to_bytes(4, "big") + bytes(4)
            sender.sendto(header + bytes([0xFC, number]), ("127.0.0.1", self.ports["5006"]))
        self.wait_for(lambda: len(heard) == 100)
        self.assertEqual(heard, list(range(100)))


class Gstreamer(Meeting):
    def test_ffmpeg_records_what_it_sends(self):
        self.send("send-gstreamer")
        self.output_of(COMMANDS["record-both"])
        self.assert_same_vp8("recording.mkv")
        self.assert_same_speech("recording.mkv")

    def test_it_records_what_ffmpeg_sends(self):
        self.send("send-ivf")
        self.record_until_interrupted("record-gstreamer", "recording.mkv")
        self.assert_same_vp8("recording.mkv")


class BadInput(Meeting):
    def assert_refused(self, command, advice):
        done = self.run_as("Drone", command)
        self.assertNotEqual(done.returncode, 0)
        self.assertRegex(done.stderr.splitlines()[-1], f"^tidemesh: .*{advice}")

    def test_each_mistake_gets_a_line_that_says_what_to_do(self):
        self.assert_refused("tidemesh publish", "say what to publish")
        self.assert_refused("tidemesh publish --ivf < /bin/bash", "-f ivf")
        self.assert_refused("tidemesh publish --vp8 5004 --opus 5004", "choose another")
        self.assert_refused("tidemesh watch Nobody --ivf", "nobody in the meeting is called")

    def test_a_feed_that_cannot_be_carried_is_told_why(self):
        for encoder, flag, advice in [
            ("-c:v libx264 -preset superfast -bf 2 -b_strategy 0 -f rtp", "--h264", "-bf 0"),
            ("-c:v libx264 -tune zerolatency -f rtp", "--vp8", "not VP8"),
            ("-c:v mpeg2video -f rtp_mpegts", "--h264", "payload type 33"),
        ]:
            feed = self.start("Drone", f"ffmpeg -v error -re -f lavfi -i testsrc2 {encoder} rtp://127.0.0.1:5004")
            self.assert_refused(f"tidemesh publish {flag} 5004", advice)
            self.stop(feed, signal.SIGKILL)


class Readme(unittest.TestCase):
    def test_it_shows_only_commands_that_are_tested(self):
        def lines(text):
            return {" ".join(line.split()) for line in re.sub(r"\\\n|(?<=\|)\n", " ", text).splitlines()}

        readme = ROOT / "README.md"
        blocks = re.findall(r"```\w*\n(.*?)```", readme.read_text(), re.S) if readme.exists() else []
        shown = {line for line in lines("".join(blocks)) if re.search(r"tidemesh (publish|watch)|ffmpeg -|gst-", line)}
        self.assertEqual(shown - lines("".join(COMMANDS.values())), set())


if __name__ == "__main__":
    unittest.main()
