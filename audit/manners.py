"""Single nodes, treated badly: wrong commands, wrong requests, bad disks, and other people's browsers."""
import contextlib
import http.client
import os
import pathlib
import re
import signal
import struct
import subprocess
import time

import api
from api import VIDEO, now

ON_LOOPBACK = ("--listen", "127.0.0.1:0", "--no-port-mapping")


class Manners:
    def __init__(self, program, verdicts):
        self.program, self.verdicts = program, verdicts
        self.environment = {"HOME": os.getcwd()}

    def command(self, *arguments):
        return subprocess.run([self.program, *arguments], env=self.environment, capture_output=True, text=True,
                              stdin=subprocess.DEVNULL, timeout=20)

    @contextlib.contextmanager
    def node(self, name, *arguments, typed=""):
        """Yields a connection. The node runs under umask 0, and its output goes to NAME.out and NAME.log."""
        with open(f"{name}.out", "w") as out, open(f"{name}.log", "w") as log:
            process = subprocess.Popen([self.program, *arguments, "--state", name, *ON_LOOPBACK], umask=0, text=True,
                                       env=self.environment, stdin=subprocess.PIPE, stdout=out, stderr=log)
        try:
            process.stdin.write(typed)
            process.stdin.close()
            self.eventually(lambda: os.path.exists(f"{name}/api.sock"))
            time.sleep(0.1)
            with api.Connection(f"{name}/api.sock") as link:
                yield link
        finally:
            process.send_signal(signal.SIGINT)
            self.verdicts["leave"].expect(process.wait(20) == 0, f"{name}: Ctrl-C gave exit code {process.returncode}")

    @staticmethod
    def eventually(condition):
        return any(condition() or time.sleep(0.05) for _ in range(200))

    def wrong_commands(self, invitation):
        pathlib.Path("bad.toml").write_text("cap-kbps = [")
        spare = ("--state", "spare", *ON_LOOPBACK)
        for code, *arguments in ((2, "host", "--nonsense", *spare), (2, "host", "--cap-kbps", "many", *spare),
                                 (2, "host", "--deadline-ms", "0", *spare), (2, "host", "--config", "bad.toml", *spare),
                                 (1, "status", "--state", "nobody"), (1, "leave", "--state", "nobody"),
                                 (1, "join", *spare), (None, "join", invitation[:-3], *spare),
                                 (None, "join", "--invitation-file", "missing", *spare),
                                 (1, "host", "--state", "first", *ON_LOOPBACK)):
            result = self.command(*arguments)
            said = f"`{' '.join(arguments)[:40]}` gave {result.returncode} and {result.stderr!r}"
            self.verdicts["messages"].expect(result.returncode in ((code,) if code else (1, 2))
                                             and len(result.stderr.splitlines()) == 1, said)
            self.verdicts["secrets"].expect(invitation[:40] not in result.stderr, said)

    def wrong_requests(self, link):
        verdict, info = self.verdicts["bad-requests"], api.frame_info(key=True)
        camera = struct.pack("<?II", True, 100, 200)
        link.ask(api.SET_CAMERA, camera, api.TARGET)
        before = link.status()
        with api.Connection("first/api.sock") as second:
            for sender, kind, fields in (
                    (second, api.SET_CAMERA, camera), (second, api.PUBLISH, api.publication(VIDEO, info, now(), b"x")),
                    (link, api.SET_CAMERA, struct.pack("<?II", True, 200, 100)), (link, api.SET_CAMERA, b"\1"),
                    (link, api.SET_CAP, struct.pack("<?I", True, 63)), (link, api.SET_NAME, b"n" * 65),
                    (link, api.SET_NAME, b"\xff\xfe"), (link, api.SET_MICROPHONE, b"\2"), (link, 200, b""),
                    (link, api.WATCH, b"\0" + b"x" * 31), (link, api.WATCH, b"\0" + os.urandom(32 * 4097)),
                    (link, api.PUBLISH, api.publication(VIDEO, info, now(), b"")),
                    (link, api.PUBLISH, api.publication(VIDEO, info, now(), bytes(256 * 1024 + 1))),
                    (link, api.PUBLISH, api.publication(VIDEO, info, now() + 60 * api.SECOND, b"x")),
                    (link, api.PUBLISH, api.publication(VIDEO, api.frame_info(layer=4), now(), b"x")),
                    (link, api.PUBLISH, api.publication(2, info, now(), b"x"))):
                sender.send(kind, fields)
                sender.send(api.GET_CLOCK)
                answer, text = sender.expect(api.REFUSED, api.CLOCK)
                verdict.expect(answer == api.REFUSED and text[0] == kind and b"\n" not in text[1:],
                               f"request {kind} with {fields[:24].hex()} was not refused in one line")
                if answer == api.REFUSED:
                    sender.expect(api.CLOCK)
        after = link.status()
        verdict.expect(all(before[key] == after[key] for key in ("name", "cap_kbps")), "a refused request took effect")
        for opening in (api.message(api.HELLO, b"\2\0"), api.message(api.GET_STATUS), b"\xff" * 4):
            with api.Connection("first/api.sock", greet=False) as rude, contextlib.suppress(ConnectionError):
                rude.socket.sendall(opening)
                with contextlib.suppress(TimeoutError):
                    rude.expect()
                verdict.expect(False, f"the connection stayed open after {opening.hex()}")

    def page(self):
        port, path = re.search(r"http://127\.0\.0\.1:(\d+)(/\w+/)", pathlib.Path("first.out").read_text()).groups()
        for allowed, target, headers in ((True, path, {}), (False, "/", {}), (False, f"/{'0' * 32}/", {}),
                                         (False, path, {"Host": "example.org"}),
                                         (False, path, {"Origin": "http://example.org"})):
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", int(port), timeout=5)) as browser:
                browser.request("GET", target, headers=headers)
                status = browser.getresponse().status
            self.verdicts["page"].expect((status == 200) == allowed, f"{target} with {headers} gave {status}")
        self.verdicts["secrets"].expect(path[1:-1] not in pathlib.Path("first.log").read_text(), "the token was logged")
        for file in (pathlib.Path("first"), *pathlib.Path("first").rglob("*")):
            self.verdicts["permissions"].expect(not file.stat().st_mode & 0o077, f"others can reach {file}")

    def bad_disks(self, invitation):
        pathlib.Path("invitation").write_text(invitation + "\n")
        os.mkdir("damaged", 0o700)
        for name in ("identity", "meeting", "page-token"):
            pathlib.Path("damaged", name).write_bytes(b"\0damage")
        os.mkdir("full")
        subprocess.run("mount -t tmpfs -o size=4k,mode=700 none full && head -c 4096 /dev/zero >full/filler",
                       shell=True, check=True)
        for name, word, way in (("damaged", "damaged", ["-"]), ("full", "space", ["--invitation-file", "invitation"])):
            with self.node(name, "join", *way, typed=invitation + "\n") as link:
                self.verdicts["disk"].expect(self.eventually(lambda: link.status()["joined"]), f"{name}: never joined")
            self.verdicts["disk"].expect(word in pathlib.Path(f"{name}.log").read_text(), f"{name}: nothing was said")
        self.verdicts["disk"].expect(os.path.exists("damaged/store/identity.damaged"), "the damaged identity was not kept")


def check(program, verdicts):
    manners = Manners(program, verdicts)
    with manners.node("first", "host") as link:
        invitation = manners.command("invite", "--state", "first").stdout.split()[-1]
        manners.wrong_commands(invitation)
        manners.wrong_requests(link)
        manners.page()
        manners.bad_disks(invitation)
