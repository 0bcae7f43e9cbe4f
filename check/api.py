"""A client of the local API that sends at once, and waits for its answers."""
import json
import select
import struct
import time
from typing import Any

import wire

Notice = tuple[int, bytes]
GUEST_FIELDS = "number id standing muted held hand recorded question choices counted".split()
GUEST_STANDINGS = "catching_up admitted waiting locked_out removed no_room".split()


class Api(wire.Link):
    def __init__(self, state: str, patience: float) -> None:
        super().__init__(f"{state}/api.sock", patience)
        self.guests: dict[int, dict[str, Any]] = {}
        self.id: str = self.expect(wire.WELCOME)[1][2:34].hex()

    def send(self, kind: int, fields: bytes = b"") -> None:
        super().send(kind, fields)
        self.flush()

    def do(self, what: str, **fields: object) -> tuple[bool, Any]:
        """True and what `done` has, or False and the refusal."""
        self.send(wire.ACT, json.dumps({"do": what, **fields}).encode())
        kind, body = self.expect(wire.DONE, wire.REFUSED)
        return (True, json.loads(body)) if kind == wire.DONE else (False, body[1:].decode())

    def pump(self, seconds: float = 0) -> None:
        """Takes in what comes in that time, and keeps it."""
        end = time.monotonic() + seconds
        while select.select([self], [], [], max(0, end - time.monotonic()))[0]:
            self.read()

    def drain(self, seconds: float) -> list[Notice]:
        self.pump(seconds)
        return list(self.notices())

    def set_guest(self, number: int, key: bytes, name: str) -> None:
        self.send(wire.SET_GUEST, struct.pack("<I32s?", number, key, False) + name.encode())

    def guest(self, number: int, seconds: float = 10, **wanted: object) -> dict[str, Any]:
        """That guest's latest state, once it has what is wanted or the time is up."""
        end = time.monotonic() + seconds
        while True:
            for kind, body in self.drain(0):
                if kind == wire.GUEST:
                    state = dict(zip(GUEST_FIELDS, struct.unpack_from("<I32sB????QBB", body)))
                    state |= {"id": state["id"].hex(), "standing": GUEST_STANDINGS[state["standing"]]}
                    self.guests[state["number"]] = state
            if wanted.items() <= self.guests.get(number, {}).items() or time.monotonic() > end:
                return self.guests.get(number, {})
            select.select([self], [], [], 0.05)
