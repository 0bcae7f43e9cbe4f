"""One tab of a real Chromium, driven through its debugging pipe."""
import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
from typing import Any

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
# It counts the frames of sound that the page decodes, and the longer packets that come by a field line's voice channel.
TAPS = """
window.decoded = window.bridged = 0;
const {decode} = AudioDecoder.prototype, {createDataChannel} = RTCPeerConnection.prototype;
AudioDecoder.prototype.decode = function (chunk) { decoded++; decode.call(this, chunk); };
RTCPeerConnection.prototype.createDataChannel = function (...given) {
  const channel = createDataChannel.apply(this, given);
  if (channel.id === 9) channel.addEventListener("message", ({data}) => bridged += data.byteLength > 60);
  return channel;
};
"""


class Browser:
    def __init__(self, r: Room, name: str) -> None:
        if "here" not in [device for _, device in socket.if_nameindex()]:
            subprocess.run(["ip", "-batch", "-"], input=WIRING, text=True, check=True)
            r.afterwards.callback(subprocess.call, ["ip", "link", "delete", "here"])
        self.r, self.name, self.unread, self.numbers = r, name, b"", itertools.count()
        self.pipe, theirs = socket.socketpair()
        self.pipe.settimeout(60)
        command = f"exec chromium {FLAGS} --user-data-dir={name}.profile about:blank 3<&0 4>&0"
        with theirs:
            child = subprocess.Popen(command, shell=True, stdin=theirs.fileno(), stderr=subprocess.DEVNULL,
                                     env=r.environment | {"TMPDIR": os.getcwd()}, start_new_session=True)
        r.afterwards.callback(child.wait)
        r.afterwards.callback(os.killpg, child.pid, signal.SIGKILL)
        self.session: dict[str, str] = {}
        tab = self.call("Target.createTarget", url="about:blank")
        self.session = self.call("Target.attachToTarget", **tab, flatten=True)
        self.call("Page.enable")
        self.call("Page.addScriptToEvaluateOnNewDocument", source=TAPS)

    def call(self, method: str, **params: object) -> Any:
        number = next(self.numbers)
        self.pipe.sendall(json.dumps(dict(id=number, method=method, params=params) | self.session).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                given(more := self.pipe.recv(1 << 16), "the browser has ended")
                self.unread += more
            message, self.unread = self.unread.split(b"\0", 1)
            if (answer := json.loads(message)).get("id") == number:
                return answer.get("result", {})

    def run(self, script: str) -> Any:
        with contextlib.suppress(KeyError):
            return self.call("Runtime.evaluate", expression=script, userGesture=True)["result"]["value"]

    def use(self, selector: str, words: str, script: str) -> None:
        """Waits for a visible element that bears these words, and runs the script with it as `it`."""
        find = (f"[...document.querySelectorAll({selector!r})].find(it => it.checkVisibility() && !it.disabled && "
                f"[it.innerText, it.ariaLabel, it.title].some(text => text?.trim().startsWith({words!r})))")
        given(soon(lambda: self.run(f"{{ const it = {find}; it && ({script}, true) }}"), 45),
              f"no {selector} {words} in {self.text('body')!r}")

    def press(self, words: str) -> None:
        self.use("button", words, "it.click()")

    def submit(self, selector: str, text: str) -> None:
        self.use(selector, "", "it.focus(), it.select()")
        self.call("Input.insertText", text=text)
        self.call("Input.dispatchKeyEvent", type="keyDown", key="Enter", text="\r", windowsVirtualKeyCode=13)

    def text(self, selector: str) -> str:
        return self.run(f"document.querySelector({selector!r}).innerText") or ""

    def enter(self, address: str) -> None:
        self.call("Page.navigate", url=address)
        self.submit("#name", self.name)

    def visit(self, host: str) -> str:
        """Comes as a guest by that member's link, and returns its id."""
        page = os.path.abspath("tidemesh-guest.html")
        if not os.path.exists(page):
            subprocess.run([PROGRAM, "guest-page"], check=True, capture_output=True)
        self.enter(f"file://{page}#{self.r.invite(host)}")
        ids = lambda view: [one["id"] for one in view["people"] + view["waiting"] if one["name"] == self.name]
        given(found := soon(lambda: ids(self.r.view("a")), 45), "the guest does not arrive")
        return found[0]
