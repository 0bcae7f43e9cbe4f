"""A running node's folder is copied and started. Both write while they displace each other, and everybody reads.

No `chat` that exits 0 may lack a message that was confirmed before it. Control: the copy is not started.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from basics import given
from member import Member
from room import Room


def story(r: Room, control: bool, *flags: str) -> tuple[bool, str]:
    members = r.convene(["Amara", "Ben", "Cy", "Di", "Rita"])
    shutil.copytree("Rita", "Twin", ignore=shutil.ignore_patterns("api.sock", "*.tmp", "*.new"))
    if not control:
        members.append(r.start("Twin", "join", "--name", "Rita", *flags))
    sent: list[str] = []
    answers: list[list[str]] = []
    end = time.monotonic() + 20

    def write(member: Member) -> None:
        while (now := time.monotonic()) < end:
            text = f"{member.name} at {now}."
            if member.run("chat", text).returncode == 0:
                sent.append(text)
            time.sleep(0.6)

    def read(member: Member) -> None:
        while time.monotonic() < end:
            before = list(sent)
            code, out, _ = member.run("chat")
            if code == 0:
                answers.append([text for text in before if text not in out])
            time.sleep(0.1)

    with ThreadPoolExecutor(2 * len(members)) as pool:
        for job in [pool.submit(work, member) for member in members for work in (write, read)]:
            job.result()
    given(sent and answers, "nothing was sent, or no answer was whole")
    short = [lacking for lacking in answers if lacking]
    return bool(short), f"{len(short)} of {len(answers)} whole answers lack one of {len(sent)} messages: {short[:2]}"
