"""A member shares a red slide, is cut off, and turns to a green one. A guest on a field line must be told that its red
one is old.

In the control the guest is on an ordinary line.
"""

import contextlib
import struct
import time
import zlib

import wire
from basics import background, given, soon
from browser import Chromium, Tab, cut_from_members, gather, guest_link


RED, GREEN = (255, 0, 0), (0, 255, 0)
SHOWN = (
    "{ const it = document.querySelector('.screen canvas'); it?.checkVisibility() && "
    "it.getContext('2d').getImageData(5, 5, 1, 1).data.join() }"
)


def png(colour):
    chunk = lambda kind, data: struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
    return (
        b"\x89PNG\r\n\x1a\n"
        + chunk(b"IHDR", struct.pack(">IIBBBBB", 128, 128, 8, 2, 0, 0, 0))
        + chunk(b"IDAT", zlib.compress((b"\0" + bytes(colour) * 128) * 128))
        + chunk(b"IEND", b"")
    )


def share(r, slides):
    """Sends the last of the slides five times a second, as docs/api.md describes."""
    with contextlib.suppress(OSError), r["c"].api(900) as link:
        link.send(wire.SET_CAMERA, struct.pack("<?II", True, 100, 400))
        link.do("screen", on=True, only=True)
        for _ in range(1000):
            file = png(slides[-1])
            frame = b"TMS1" + struct.pack("<HHHB?BBBBH", 7, 128, 128, len(slides), True, 0, 0, 1, 1, len(file)) + file
            link.send(
                wire.PUBLISH,
                struct.pack("<B?BBHqq", 0, True, 0, 0, 0, 0, time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000)
                + frame,
            )
            link.expect(wire.REFUSED, wire.PUBLISHED)
            time.sleep(0.2)


def story(r, control):
    gather(r, hosts="b", others="cd")
    slides = [RED]
    background(share, r, slides)
    page = Tab(Chromium(r, "guest"))
    page.call("Page.navigate", url=guest_link(r.invite("b"), served=True))
    page.use("label", "Field line", "0" if control else "it.click()")
    time.sleep(1)
    page.submit("#name", "Gil")
    is_red = lambda: page.run(SHOWN) == "255,0,0,255"
    given(soon(is_red, 40), "the slide does not come")
    cut_from_members(r, "c")
    slides.append(GREEN)
    time.sleep(45)
    words = [page.text(part) for part in (".screen .tile-note", "#summary")]
    is_warned = words[0] or page.run("document.querySelector('#summary').dataset.tone") in ("warn", "bad")
    return (
        is_red() and not is_warned,
        f"45 s later the old slide is on show: {is_red()}; the tile says {words[0]!r}, and the header {words[1]!r}",
    )
