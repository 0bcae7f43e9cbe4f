"""The telephone bridge and its node as real processes, behind a small SIP provider on loopback."""

import ctypes
import itertools
import re
import signal
import socket
import struct
import unittest

from feeds_test import PATIENCE_S, Meeting

CALLER = "+15550100789"
SO_ATTACH_FILTER = 26
NUMBERS = itertools.count(1)


def headers(message, names):
    return re.findall(rf"^(?:{names}):[^\r]*", message, re.MULTILINE)


class Provider(Meeting):
    def setUp(self):
        super().setUp()
        self.door = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.door.settimeout(PATIENCE_S)
        sound = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        sound.bind(("127.0.0.1", 0))
        self.offer = f"v=0\r\nc=IN IP4 127.0.0.1\r\nm=audio {sound.getsockname()[1]} RTP/AVP 0"
        self.start_bridge()

    def start_bridge(self):
        account = f"100@127.0.0.1:{self.door.getsockname()[1]} --transport tcp"
        self.bridge = self.start("Drone", f"TIDEMESH_SIP_PASSWORD=unused exec tidemesh phone {account} >>out 2>>log")
        self.take_registration()

    def take_registration(self):
        self.line = self.enterContext(self.door.accept()[0])
        self.line.settimeout(PATIENCE_S)
        self.reader = self.enterContext(self.line.makefile(newline=""))
        while not (message := self.receive()).startswith("REGISTER"):
            pass
        self.contact = re.findall("<(.*?)>", headers(message, "Contact")[0])[0]

    def send(self, lines, body=""):
        self.line.sendall("\r\n".join([*lines, f"Content-Length: {len(body)}", "", body]).encode())

    def receive(self):
        head = "".join(itertools.takewhile(str.strip, self.reader))
        self.reader.read(int(headers(head, "Content-Length")[0].split()[1]))
        if not head.startswith(("SIP/", "ACK")):
            self.send(["SIP/2.0 200 OK", *headers(head, "Via|From|To|Call-ID|CSeq|Contact")])
        return head

    def request(self, method, body="", *more):
        """Within the latest call. It gives the status."""
        number = next(NUMBERS)

        def head(verb):
            return [f"{verb} {self.contact} SIP/2.0", f"Via: SIP/2.0/TCP 127.0.0.1;branch=z9hG4bK{verb}{number}",
                    f"From: <sip:{CALLER}@127.0.0.1>;tag=1", self.to,
                    f"Call-ID: {self.call_id}", f"CSeq: {number} {verb}",
                    f"Contact: <sip:caller@127.0.0.1:{self.door.getsockname()[1]};transport=tcp>"]

        self.send([*head(method), *more], body)
        while not re.match(rf"SIP/2.0 [2-6].*CSeq: {number} ", answer := self.receive(), re.DOTALL):
            pass
        if method == "INVITE":
            self.to = headers(answer, "To")[0]
            self.send(head("ACK"))
        return int(answer.split()[1])

    def dial(self, body, *more):
        self.to, self.call_id = "To: <sip:100@127.0.0.1>", next(NUMBERS)
        return self.request("INVITE", body, *more)

    def key_in(self, pin):
        for key in re.findall(r"\d", pin):
            self.assertEqual(self.request("INFO", key, "Content-Type: application/dtmf"), 200)

    def log(self):
        return (self.folder / "log").read_text()


class Calls(Provider):
    def test_a_removed_number_stays_out_after_a_restart_and_no_secret_is_logged(self):
        pin = self.output_of("tidemesh pin").strip()
        self.assertEqual(self.dial(self.offer, "Content-Type: application/sdp"), 200)
        self.key_in(pin)
        row = re.compile(r"Tel. \*789\W+(\w+)")
        who = self.wait_for(lambda: row.findall(self.run_as("Drone", "tidemesh attendance").stdout))[0]
        self.assertEqual(self.request("UPDATE"), 501)
        self.assertEqual(self.request("BYE"), 200)
        book = self.wait_for(lambda: list(self.folder.rglob("*.callers")))[0]
        self.stop(self.bridge, signal.SIGKILL)
        self.wait_for(lambda: self.run_as("Drone", f"tidemesh chair remove {who}").returncode == 0)
        self.start_bridge()
        self.assertEqual(self.dial(self.offer, "Content-Type: application/sdp"), 200)
        self.key_in(pin)
        self.wait_for(lambda: self.receive().startswith("BYE"))
        self.assertIn("is kept out", self.log())
        self.assertIn(pin, (self.folder / "out").read_text())
        for secret in (pin, "100-", CALLER[-7:]):
            self.assertNotIn(secret.encode(), self.log().encode() + book.read_bytes())

    def test_a_call_is_taken_or_refused_as_the_specification_says(self):
        parts = (f"--b\r\nContent-Type: application/isup\r\n\r\n\x01\r\n"
                 f"--b\r\nContent-Type: Application/SDP\r\n\r\n{self.offer}\r\n--b--")
        self.assertEqual(self.dial(parts, 'Content-Type: multipart/mixed; boundary="b"'), 200)
        self.assertEqual(self.request("INFO", "5", "Content-Type: text/plain"), 415)
        self.assertEqual(self.dial("hello", "Content-Type: text/plain"), 415)
        self.assertEqual(self.dial(self.offer, "Content-Type: application/sdp", "Require: timer, precondition"), 420)
        self.assertEqual(self.dial(self.offer, "Content-Type: application/sdp", "Require: 100rel, timer"), 200)


class DeadConnection(Provider):
    def test_the_bridge_registers_by_a_new_one(self):
        drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
        self.line.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all)))
        self.take_registration()
        self.wait_for(lambda: self.dial(self.offer, "Content-Type: application/sdp") == 200)


if __name__ == "__main__":
    unittest.main()
