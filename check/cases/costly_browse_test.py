"""A guest cannot make its host work without limit, and one who is locked out cannot disturb the call.

A browser at a locked door sends its host a malformed `browse` of 30 kB, twenty times a second, on the page's own
channel. Its "search" is 10,000 empty objects. In the control it is 10,000 numbers, in as many bytes. The host's
camera is watched meanwhile.
"""

import os
import struct
import time

import wire
from basics import given, soon
from browser import Chromium, Tab, guest_link


KEEP_CHANNELS = """{
  const make = RTCPeerConnection.prototype.createDataChannel;
  window.channels = [];
  RTCPeerConnection.prototype.createDataChannel = function (...all) {
    return channels[channels.push(make.apply(this, all)) - 1];
  };
}"""
SEND = """{
  const json = new TextEncoder().encode(`{"search":[${Array(10000).fill("%s")}]}`);
  const message = new Uint8Array([0, 0, 0, 0, 22, ...json]);
  new DataView(message.buffer).setUint32(0, json.length + 1, true);
  const open = () => channels.findLast((each) => each.id === 2 && each.readyState === "open");
  const timer = setInterval(() => open()?.bufferedAmount < 100000 && open().send(message), 50);
  setTimeout(() => clearInterval(timer), 12000);
  !!open();
}"""


def story(r, control):
    r.cap = 50_000
    page = Tab(Chromium(r, "guest"), KEEP_CHANNELS)
    host = r.start("Amara", "host")
    ben = r.start("Ben", "join", host.invite(), "--guests", "0").wait_for("admitted")
    link = host.invite()
    host.must("chair", "door", "locked")
    page.join(guest_link(link), "Mallory")
    given(soon(lambda: "locked" in page.text("body"), 20), "the guest is not locked out")
    camera, viewer = host.api(), ben.api()
    camera.send(wire.SET_CAMERA, struct.pack("<?II", True, 100, 400))
    viewer.send(wire.WATCH, b"\1")

    def film(seconds):
        began, cpu, lag = time.monotonic(), host.cpu_seconds(), 0
        for number in range(seconds * 30):
            lag = max(lag, time.monotonic() - began - number / 30)
            camera.send(wire.PUBLISH, struct.pack("<B?BBHqq", 0, True, 0, 0, 0, 0, wire.clock()) + os.urandom(200))
            camera.pump()
            viewer.pump()
            time.sleep(max(0, began + (number + 1) / 30 - time.monotonic()))
        played = sum(kind == wire.FRAME for kind, _ in viewer.drain(0.3))
        return played / (seconds * 30), (host.cpu_seconds() - cpu) / seconds, lag

    film(3)
    given(film(4)[0] >= 0.98, "the call is not healthy")
    given(page.run(SEND % ("10" if control else "{}")), "the page has no line")
    played, cpu, lag = film(10)
    given(lag <= 0.1 or cpu >= 0.3, "this script lagged")
    return played < 0.9, f"Ben played {played:.0%} of the host's frames, and the host used {cpu:.0%} of a core"
