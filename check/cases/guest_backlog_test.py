"""The list of people has all who are there, no visit is ever dropped, and the attendance is whole or says that it is
not.

unlisted: 500 guests come and go at Ben's node, one by one, through the local API. Cy then comes there, and stays.
lost: Cy is there for 12 s while guests come and go fifty at a time. Ben's node then leaves in good order.
In the control 20 come and go.
"""

import os
import struct
import time

import wire
from basics import NotSetUp


def story(r, control, *variant):
    r.cap = 50_000
    chair, ben, dee = r.convene(["Amara", "Ben", "Dee"], "--deadline-ms", "1000")
    crowd, own = ben.api(), ben.api()
    visits = 0

    def come_and_go(count):
        nonlocal visits
        numbers = range(visits, visits + count)
        visits += count
        for number in numbers:
            crowd.set_guest(number, os.urandom(32), "Passer-by")
        crowd.guest(numbers[-1], 2, standing="admitted")
        for number in numbers:
            crowd.send(wire.DROP_GUEST, struct.pack("<I", number))
        time.sleep(0.01)

    is_lost = "lost" in variant
    at_once = 50 if is_lost and not control else 1
    while visits < (20 if control else 10_000 if is_lost else 500):
        come_and_go(at_once)
    own.set_guest(0, os.urandom(32), "Cy")
    cy = own.guest(0, standing="admitted")
    if cy.get("standing") != "admitted":
        raise NotSetUp("Cy is not in")
    end = time.monotonic() + (12 if is_lost else 30)
    while time.monotonic() < end:
        come_and_go(at_once) if at_once > 1 else time.sleep(0.1)
    is_listed = any(each["id"] == cy["id"] for each in chair.view()["people"])
    seen = (
        f"after {visits} short visits, Cy was admitted for {12 if is_lost else 30} s; the chair listed Cy: {is_listed}"
    )
    has_warned = False
    if is_lost:
        come_and_go(at_once)
        own.send(wire.DROP_GUEST, struct.pack("<I", 0))
        time.sleep(1)
        has_warned = ben.run("leave", patience=120).returncode != 0
        seen += f"; Ben's `leave` exits {int(has_warned)}"
        time.sleep(3)
    done = chair.run("attendance")
    has_visit = cy["id"] in done.stdout
    is_wrong = not has_visit and done.returncode == 0 and not has_warned
    return is_wrong or not (
        is_listed or is_lost
    ), f"{seen}; `attendance` exits {done.returncode}, and has Cy: {has_visit}"
