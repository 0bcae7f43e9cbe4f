"""Tabs of a real Chromium, driven through its debugging pipe."""
import contextlib
import http.server
import itertools
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self

from basics import background, sh
from room import PROGRAM, Room, given, soon

ADDRESS = "198.51.100.1"
# WebRTC wants a default route. This one leads nowhere.
WIRING = f"""link add here up type veth peer name nowhere
link set nowhere up
address add {ADDRESS}/24 dev here
route add default dev here
"""
FLAGS = ("--headless --no-sandbox --remote-debugging-pipe --disable-background-networking --window-size=1400,900 "
         "--use-fake-device-for-media-stream --use-fake-ui-for-media-stream --lang=en")
# It counts the frames of sound that a guest's page decodes, on its speech's thread, and the longer packets that come
# by a field line's voice channel.
TAPS = """
window.decoded = window.bridged = 0;
const {createDataChannel} = RTCPeerConnection.prototype;
const inWorker = () => {
  const {decode} = AudioDecoder.prototype;
  AudioDecoder.prototype.decode = function (chunk) { postMessage("decoded"); decode.call(this, chunk); };
};
window.Worker = new Proxy(Worker, {construct(Thread, [address, options]) {
  if (!address.includes("AudioDecoder")) return new Thread(address, options);
  const worker = new Thread(address + encodeURIComponent(`;(${inWorker})()`), options);
  worker.addEventListener("message", (event) =>
    event.data === "decoded" && (decoded++, event.stopImmediatePropagation()));
  return worker;
}});
RTCPeerConnection.prototype.createDataChannel = function (...given) {
  const channel = createDataChannel.apply(this, given);
  if (channel.id === 9) channel.addEventListener("message", ({data}) => bridged += data.byteLength > 60);
  return channel;
};
"""


def gather(r: Room, hosts: str = "", others: str = "", pages: str = "") -> None:
    """Only `hosts` take guests, and only `pages` serve a page. The deadline is long, since nothing here is timed."""
    r.convene(sorted({"a", *hosts, *others}), "--deadline-ms", "1000", pages=pages,
              flags=lambda name: [] if name in hosts else ["--guests", "0"])


def cut_from_members(r: Room, name: str) -> Any:
    """Returns what heals it."""
    return r.drop(f"ip saddr {r[name].ip} ip daddr 198.18.0.0/24", f"ip daddr {r[name].ip} ip saddr 198.18.0.0/24")


def guest_link(invitation: str, served: bool = False) -> str:
    """The page is a file, or else is served on loopback."""
    if not (page := Path("tidemesh-guest.html").resolve()).exists():
        subprocess.run([PROGRAM, "guest-page"], check=True, capture_output=True)
    if not served:
        return f"file://{page}#{invitation}"
    quiet = type("Quiet", (http.server.SimpleHTTPRequestHandler,), {"log_message": lambda *_: None})
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), quiet)
    background(server.serve_forever)
    return f"http://localhost:{server.server_port}/{page.name}#{invitation}"


def with_a_voice() -> str:
    """The flag that gives a browser's microphone a sound which never pauses."""
    sh("ffmpeg -v error -f lavfi -i 'aevalsrc=0.5*sin(2*PI*(300+200*sin(9*t))*t)*abs(sin(7*t)):d=4:s=48000' voice.wav")
    return "--use-file-for-fake-audio-capture=voice.wav"


def wire_browsers(r: Room) -> None:
    if "here" not in [device for _, device in socket.if_nameindex()]:
        subprocess.run(["ip", "-batch", "-"], input=WIRING, text=True, check=True)
        r.afterwards.callback(subprocess.call, ["ip", "link", "delete", "here"])


class Chromium:
    """One person's browser. Its profile remembers them from one start to the next."""

    def __init__(self, r: Room, profile: str, flags: str = "", wrap: Sequence[str] = ()) -> None:
        wire_browsers(r)
        self.unread, self.numbers = b"", itertools.count()
        self.pipe, theirs = socket.socketpair()
        self.pipe.settimeout(60)
        command = (f"exec {' '.join(wrap)} chromium {FLAGS} {flags} --user-data-dir={profile}.profile "
                   "about:blank 3<&0 4>&0")
        with theirs:
            self.process = subprocess.Popen(command, shell=True, stdin=theirs.fileno(), stderr=subprocess.DEVNULL,
                                            env=r.environment | {"TMPDIR": os.getcwd()}, start_new_session=True)
        r.afterwards.callback(self.kill)
        self.downloads = Path(f"{profile}.downloads").resolve()
        self.downloads.mkdir(exist_ok=True)
        self.call({}, "Browser.setDownloadBehavior", behavior="allow", downloadPath=str(self.downloads))

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def quit(self) -> None:
        self.post({}, "Browser.close")
        self.process.wait(30)

    def post(self, session: dict[str, str], method: str, **params: object) -> int:
        number = next(self.numbers)
        self.pipe.sendall(json.dumps(dict(id=number, method=method, params=params) | session).encode() + b"\0")
        return number

    def call(self, session: dict[str, str], method: str, **params: object) -> Any:
        number = self.post(session, method, **params)
        while True:
            while b"\0" not in self.unread:
                self.unread += given(self.pipe.recv(1 << 16), "the browser has ended")
            message, self.unread = self.unread.split(b"\0", 1)
            if (answer := json.loads(message)).get("id") == number:
                return answer.get("result", {})
            if answer.get("method") == "Page.javascriptDialogOpening":
                self.post({"sessionId": answer["sessionId"]}, "Page.handleJavaScriptDialog", accept=True)

    def take_download(self, seconds: float = 20) -> tuple[str, bytes] | None:
        """The name and the bytes of the next file that is saved."""
        files = soon(lambda: [file for file in self.downloads.glob("[!.]*") if file.suffix != ".crdownload"], seconds)
        if not files:
            return None
        time.sleep(0.3)
        data = files[0].read_bytes()
        files[0].unlink()
        return files[0].name, data


class Tab:
    def __init__(self, browser: Chromium, first_script: str = "") -> None:
        self.browser = browser
        target = browser.call({}, "Target.createTarget", url="about:blank", newWindow=True)
        self.session = browser.call({}, "Target.attachToTarget", **target, flatten=True)
        self.call("Page.enable")
        self.call("Page.addScriptToEvaluateOnNewDocument", source=first_script)

    def call(self, method: str, **params: object) -> Any:
        return self.browser.call(self.session, method, **params)

    def run(self, script: str) -> Any:
        with contextlib.suppress(KeyError):
            return self.call("Runtime.evaluate", expression=script, userGesture=True)["result"]["value"]

    def has(self, selector: str, words: str, script: str = "0") -> bool:
        """Looks for a visible element that bears these words, and runs the script with it as `it`."""
        find = (f"[...document.querySelectorAll({selector!r})].find(it => it.checkVisibility() && !it.disabled && "
                f"[it.innerText, it.ariaLabel, it.title].some(text => text?.trim().startsWith({words!r})))")
        return bool(self.run(f"{{ const it = {find}; !!it && ({script}, true) }}"))

    def use(self, selector: str, words: str, script: str) -> None:
        if not soon(lambda: self.has(selector, words, script), 45):
            given(False, f"no {selector} {words} in {self.text('body')!r}")

    def press(self, words: str) -> None:
        self.use("button", words, "it.click()")

    def type(self, selector: str, text: str) -> None:
        self.use(selector, "", "it.focus(), it.select()")
        self.call("Input.insertText", text=text)

    def submit(self, selector: str, text: str) -> None:
        self.type(selector, text)
        self.call("Input.dispatchKeyEvent", type="keyDown", key="Enter", text="\r", windowsVirtualKeyCode=13)

    def choose(self, selector: str, value: object) -> None:
        self.use(selector, "", f"it.value = '{value}', it.dispatchEvent(new Event('change', {{bubbles: true}}))")

    def text(self, selector: str) -> str:
        return self.run(f"document.querySelector({selector!r}).innerText") or ""

    def join(self, address: str, name: str) -> Self:
        self.call("Page.navigate", url=address)
        self.use("#name", "", "0")
        time.sleep(1)
        self.submit("#name", name)
        return self

    def attach(self, *files: str) -> None:
        picker = self.call("Runtime.evaluate", expression="document.querySelector('#chat-picker')")["result"]
        self.call("DOM.setFileInputFiles", objectId=picker["objectId"], files=[os.path.abspath(each) for each in files])

    def reload(self) -> None:
        self.call("Page.reload")
        time.sleep(1)

    def close(self) -> None:
        self.call("Page.close")


class Browser(Tab):
    """Somebody with one tab."""

    def __init__(self, r: Room, name: str) -> None:
        super().__init__(Chromium(r, name), TAPS)
        self.r, self.name = r, name

    def enter(self, address: str) -> None:
        self.call("Page.navigate", url=address)
        self.submit("#name", self.name)

    def visit(self, host: str) -> str:
        """Comes as a guest by that member's link, and returns its id."""
        self.enter(guest_link(self.r.invite(host)))
        ids = lambda view: [one["id"] for one in view["people"] + view["waiting"] if one["name"] == self.name]
        given(found := soon(lambda: ids(self.r.view("a")), 45), "the guest does not arrive")
        return found[0]
