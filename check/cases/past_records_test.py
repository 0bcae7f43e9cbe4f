"""The ballots, attendance and chat of a call that is over are printed twice, with one later event between them.

month    the second call is 31 days on, so the admission has run out (control: 29 days on)
removal  a chair removes the voter the next day, without --hide (control: nobody is removed)
shift    the next day a colleague joins from that computer, under his name (control: the same person does)
vouch    the same, and a chair then admits him (control: the same person, not admitted)
"""

import csv
import json
import time

from basics import given, soon


def story(r, control, event):
    r.cap, is_shared = 50_000, event in ("shift", "vouch")
    chair, desk = r["Amara"], r["Grace" if is_shared else "laptop7"]
    for each in (chair, desk):
        r.set_clock(each.name, -86400 * (1 if event != "month" else 29 if control else 31))
    link = chair.start("host", "--title", "Daily call").invite()
    if not is_shared:
        chair.must("chair", "door", "waiting-room")
    desk.start("join", link)
    if not is_shared:
        given(soon(lambda: chair.view()["waiting"], 30), "she does not wait")
        chair.must("chair", "admit", "laptop7", "--name", "Grace")
    desk.wait_for("admitted")
    chair.must("chair", "ask", "Evacuate the camp?")
    given(soon(lambda: desk.run("vote", "yes").returncode == 0, 30), "she cannot vote")
    desk.must("chat", "I approve the purchase")
    given(soon(lambda: chair.table("chair", "ballots"), 30), "her ballot does not come")
    chair.must("chair", "close-vote")

    def records(*codes):
        def read(*words):
            code, out, errors = chair.run(*words)
            given(code in codes, f"{words} exits {code}: {errors}")
            return out.splitlines()

        ballot = next(csv.DictReader(read("chair", "ballots")))
        visit = next(row for row in csv.DictReader(read("attendance")) if row["id"] == ballot["id"])
        message = json.loads(read("chat", "--json")[0])
        # After a removal only the vote is judged: that is what docs/votes.md promises.
        names = {} if event == "removal" else {"visit": visit["name"], "message": message["name"]}
        return {"ballot": f"{ballot['name']}, vouched {ballot['vouched']}"} | names

    before = records(0)
    for each in (desk, chair):
        each.leave()
        r.set_clock(each.name, 0)
    chair.start("host")
    desk.start("join", "--name", "Hassan" if is_shared and not control else desk.name)
    given(soon(lambda: len((view := chair.view())["people"] + view["waiting"]) == 2, 30), "they do not meet")
    if event == "removal" and not control:
        chair.must("chair", "remove", "Grace")
    if event == "vouch" and not control:
        chair.must("chair", "admit", "Hassan")
    time.sleep(3)
    # Once her admission has run out she waits, so the chair is alone, and says so by its exit code.
    after = records(0, 3) if event == "month" and not control else records(0)
    return before != after, f"the first call's records were {before}, and are {after}"
