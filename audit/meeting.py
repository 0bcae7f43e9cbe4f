"""The real processes, and the things that can be done to them. Everything done is written to story.jsonl."""
import base64
import contextlib
import mmap
import multiprocessing
import os
import shutil
import signal
import struct
import subprocess
import threading
import time

import api
import cast
import client
import clocks
import network
import stranger
from api import SECOND, now
from record import Log

OVER, FLOODING, STALLED, EVEN = range(4)
LEAST_MIXES = 10


def decode_invitation(invitation):
    """Returns its secret and the nodes that it names, by docs/protocol.md."""
    raw = base64.urlsafe_b64decode(invitation.removeprefix("tidemesh1_") + "==")[:-4]
    at, doors = 32, []
    while raw[at] & 0x80:
        at += 1
    at += 1
    while at < len(raw):
        doors.append(raw[at + raw[at]] - 1)
        at += raw[at] + 3
    return raw[:32], doors


class Meeting:
    def __init__(self, program, folder, session=client.Session):
        self.program, self.folder, self.session = program, folder, session
        self.flags = mmap.mmap(-1, 4)
        self.network = network.Network()
        self.running, self.leaving, self.children = {}, {}, []
        for index in range(network.SHARDS):
            self.fork(network.run_shard, self.network, index, folder)
        self.fork(stranger.run, self.network, folder, lambda: self.flags[FLOODING])
        for node in cast.NODES:
            self.add_client(node, "switcher" if node == cast.SWITCHER else "main")
        for role in ("listener", "idle", "stalled"):
            self.add_client(cast.CROWDED, role)
        self.log = Log(folder / "story.jsonl")
        self.began = now()
        self.log.write("begin", at=self.began)

    def fork(self, function, *arguments):
        parent = os.getpid()
        over = lambda: self.flags[OVER] or os.getppid() != parent
        self.children.append(multiprocessing.get_context("fork").Process(target=function, args=(*arguments, over)))
        self.children[-1].start()

    def add_client(self, node, role):
        stalled = lambda: role == "stalled" and self.flags[STALLED]
        self.fork(client.run, self.session, self.folder, self.state(node) / "api.sock", node, role, stalled,
                  lambda: self.flags[EVEN])

    def state(self, node):
        """Relative to the run's folder, which is the working one, because a socket's path must be short."""
        return (self.folder / f"state-{node}").relative_to(self.folder)

    def connect(self, node):
        return api.Connection(self.state(node) / "api.sock")

    def at(self, seconds, what):
        time.sleep(max(0, self.began + seconds * SECOND - now()) / SECOND)
        print(f"{(now() - self.began) / SECOND:6.1f} s  {what}", flush=True)
        for node, process in list(self.running.items()):
            if process.poll() is not None:
                self.log.write("died", node, self.running.pop(node).returncode)

    def invitation(self, node):
        for _ in range(100):
            try:
                with self.connect(node) as link:
                    return link.invitation()
            except (FileNotFoundError, ConnectionRefusedError):
                time.sleep(0.05)
        raise TimeoutError(f"node {node} does not answer")

    def survey(self):
        """Records each running node's status and memory, and returns the statuses."""
        statuses = {}
        for node, process in self.running.items():
            with self.connect(node) as link:
                statuses[node] = link.status()
            with open(f"/proc/{process.pid}/statm") as memory:
                self.log.write("status", node, statuses[node], int(memory.read().split()[1]) * mmap.PAGESIZE)
        return statuses

    def busiest(self, count):
        """The plain members that upload most, which are the gateways and relays that will be missed most."""
        statuses = self.survey()
        return sorted(set(cast.PLAIN) & set(statuses), key=lambda node: -statuses[node]["upload_kbps"])[:count]

    def follow_capacity(self, node, seconds):
        until = now() + seconds * SECOND
        with self.connect(node) as link:
            while now() < until:
                self.log.write("capacity", node, link.status()["capacity_kbps"])
                time.sleep(0.25)

    def roll_call(self):
        self.log.write("roll-call")
        self.survey()

    def guardians(self):
        """For each phone, the members that send it mixes. Takes 2 s, in which frames are all of one length."""
        self.flags[EVEN] = 1
        time.sleep(0.5)
        before = {node: self.network.mixes_to(node) for node in cast.PHONES}
        time.sleep(1.5)
        mixes = {node: self.network.mixes_to(node) - before[node] for node in cast.PHONES}
        self.flags[EVEN] = 0
        found = {node: [sender for sender, count in counts.most_common() if count >= LEAST_MIXES]
                 for node, counts in mixes.items()}
        for node in cast.PHONES:
            self.log.write("guardians", node, found[node], mixes[node].most_common())
        return found

    def start(self, node, disk, invitation=None, command="join"):
        """`disk` is new, own, old, empty or damaged."""
        state = self.state(node)
        if disk in ("old", "empty"):
            shutil.rmtree(state)
        if disk == "old":
            shutil.copytree(f"{state}.old", state)
        if disk == "damaged":
            (state / "store/identity").write_bytes(b"\xff" * 7)
            os.truncate(state / "store/meeting", 30)
        flags = ["--state", state, "--listen", f"{cast.address(node)}:{network.NODE_PORT}", "--no-port-mapping",
                 "--advertise", f"{cast.public_address(node)}:{network.PUBLIC_PORT}",
                 "--no-page", "--quiet", "--cap-kbps", str(cast.cap_kbps(node)), "--name", cast.MARKER.decode()]
        environment = {"HOME": str(self.folder)} | ({"TIDEMESH_INVITATION": invitation} if invitation else {})
        self.log.write("start", node, disk, cast.cap_kbps(node))
        with open(f"node-{node}.log", "a") as output:
            self.running[node] = subprocess.Popen([self.program, command, *flags], env=environment,
                                                  stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                                                  preexec_fn=lambda: clocks.enter(node))

    def back_up(self):
        for node in self.running:
            shutil.copytree(self.state(node), f"{self.state(node)}.old", ignore=shutil.ignore_patterns("api.sock"))

    def kill(self, *nodes):
        for node in nodes:
            self.log.write("kill", node)
            self.running[node].kill()
        for node in nodes:
            self.running.pop(node).wait()

    def leave(self, node, by_signal):
        self.log.write("leave", node)
        self.leaving[node] = self.running.pop(node)
        if by_signal:
            self.leaving[node].send_signal(signal.SIGINT)
        else:
            with self.connect(node) as link:
                link.send(api.LEAVE)

    def pause(self, nodes, seconds):
        for node in nodes:
            self.log.write("pause", node)
            self.running[node].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        for node in nodes:
            self.running[node].send_signal(signal.SIGCONT)
            self.log.write("resume", node)

    @contextlib.contextmanager
    def starved(self, node):
        """The node runs for 5 ms in every 40, as if it had to queue for a core."""
        process, over = self.running[node], threading.Event()

        def ration():
            while not over.wait(0.005):
                process.send_signal(signal.SIGSTOP)
                time.sleep(0.035)
                process.send_signal(signal.SIGCONT)

        self.log.write("starve", node, True)
        thread = threading.Thread(target=ration)
        thread.start()
        try:
            yield
        finally:
            over.set()
            thread.join()
            self.log.write("starve", node, False)

    def shortage(self, caps, on):
        self.log.write("shortage", on)
        for node, kbps in caps.items():
            self.set_cap(node, kbps)

    def cut(self, blocks, islands):
        """`blocks` are (senders, receivers). Each of `islands` is left with no two-way route to the rest."""
        self.log.write("cut", islands)
        for senders, receivers in blocks:
            self.network.block(senders, receivers)

    def heal(self):
        self.network.heal()
        self.log.write("heal")

    def slow(self, node, extra_ms):
        self.log.write("slow", node, extra_ms)
        self.network.extra_ms[node] = extra_ms

    def set_cap(self, node, kbps):
        with self.connect(node) as link:
            self.log.write("cap", node, kbps)
            link.send(api.SET_CAP, struct.pack("<?I", True, kbps))
            link.status()

    def flood(self, on):
        self.log.write("flood", on)
        self.flags[FLOODING] = on

    def stall(self, on):
        self.log.write("stall", on)
        self.flags[STALLED] = on

    def end(self):
        self.log.write("end")
        self.log.write("overflows", self.network.overflows())
        for node, process in self.leaving.items():
            self.log.write("left", node, process.poll())
        self.flags[OVER] = 1
        for child in self.children:
            child.join()
        for process in [*self.running.values(), *self.leaving.values()]:
            process.kill()
            process.wait()
        self.log.close()
        if any(codes := [child.exitcode for child in self.children]):
            raise SystemExit(f"part of the audit itself died, so its record is not whole: exit codes {codes}")
