"""The real processes, and all that can be done to them. Runs in the record's folder, in a network namespace of its own."""
import contextlib
import json
import mmap
import os
import random
import shutil
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import clients
import disk
import stranger
import wire
from wire import MS, S, clock

WIDTH = 64  # kNodes in wan.cpp
MAP_BYTES = 4 * (3 * WIDTH * WIDTH + WIDTH + 1)
RULES = """table ip wan {
  chain out {
    type filter hook output priority 0;
    meta mark 1 accept
    udp sport 7401 udp sport set 7400 accept
    udp dport 7400 udp dport set 7401
  }
}
"""


def array(code, count):
    return memoryview(mmap.mmap(-1, count * struct.calcsize(code))).cast(code)


class Shared:
    """What the clients' processes can see of the harness."""
    OVER, HUSH, STALL, EVEN, FLOOD = range(5)

    def __init__(self):
        self.zero, self.ids = clock(), mmap.mmap(-1, 33 * WIDTH)
        self.flags, self.urge, self.ahead, self.upload = array("b", 5), array("b", WIDTH), array("q", WIDTH), array("q", WIDTH)

    def set_id(self, node, value):
        self.ids[33 * node + 32] = 0
        if value:
            self.ids[33 * node:33 * node + 33] = value + b"\1"

    def id(self, node):
        return self.ids[33 * node:33 * node + 32] if self.ids[33 * node + 32] else None


class Meeting:
    def __init__(self, cast, power_cuts=False):
        self.power_cuts = power_cuts
        self.cast, self.shared, self.rng = cast, Shared(), random.Random(f"{cast['seed']} clocks")
        self.wall_zero = time.time() - self.now() / S
        self.story, self.running, self.paused, self.threads, self.finals = [], {}, set(), [], {}
        self.cuts, self.extra, self.caps = {}, dict.fromkeys(cast["nodes"], 0), list(cast["caps"])
        self.environment = {"HOME": os.getcwd()}
        subprocess.run("ip link set lo up && ip route add local 198.18.0.0/24 dev lo", shell=True, check=True)
        subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
        with open("wan.map", "w+b") as file:
            file.truncate(MAP_BYTES)
            self.map = memoryview(mmap.mmap(file.fileno(), 0)).cast("i")
        self.rewire()
        Path("tap.txt").touch()
        self.wan = subprocess.Popen(["./wan", "carry", "wan.map", "wan.json", str(self.shared.zero)], stdout=subprocess.PIPE)
        if self.wan.stdout.readline() != b"ready\n":
            raise RuntimeError("the forwarder did not start")
        self.children = [*clients.start_media(cast, self.shared), clients.fork(clients.clerk, cast, self.shared), clients.fork(stranger.run, self.shared)]

    def now(self):
        return clock() - self.shared.zero

    def log(self, kind, *fields, at=None):
        self.story.append((kind, at or self.now(), *fields))

    def note(self, text):
        self.log("note", text)
        print(f"{self.now() / S:6.1f} s  {text}", flush=True)

    def wait(self, seconds):
        until = self.now() + seconds * S
        while (left := until - self.now()) > 0:
            time.sleep(min(0.2, left / S))
            for node, process in list(self.running.items()):
                if process.poll() is not None:
                    self.log("died", node, self.running.pop(node).returncode)

    def at(self, seconds, what):
        self.wait(seconds - self.now() / S)
        self.note(what)

    def background(self, function, *arguments):
        self.threads.append(threading.Thread(target=function, args=arguments, daemon=True))
        self.threads[-1].start()

    def awake(self, among=None):
        return [node for node in sorted(self.running) if node not in self.paused and (among is None or node in among)]

    def connect(self, node, patience=5):
        give_up = time.monotonic() + patience
        while True:
            try:
                return wire.Link(f"state-{node}/api.sock", patience)
            except OSError:
                if time.monotonic() > give_up:
                    raise
                time.sleep(0.002)

    def command(self, node, *arguments):
        try:
            result = subprocess.run(["./tidemesh", *arguments, "--state", f"state-{node}"], env=self.environment, text=True,
                                    stdin=subprocess.DEVNULL, capture_output=True, timeout=25)
            return result.returncode, result.stdout
        except subprocess.TimeoutExpired:
            return None, ""

    def invitation(self, node):
        with self.connect(node) as link:
            return link.ask(wire.GET_INVITATION, wire.INVITATION).decode()

    def id(self, node):
        for _ in range(500):
            if found := self.shared.id(node):
                return found.hex()
            time.sleep(0.01)
        raise TimeoutError(f"node {node} gave no id")

    # Nodes

    def start(self, node, folder, invitation=None):
        """`folder` is new, own, old, empty, or damaged, which counts as empty. Each run has another clock, as after a reboot."""
        state = f"state-{node}"
        if folder in ("old", "empty"):
            shutil.rmtree(state)
        if folder == "old":
            shutil.copytree(f"old-{node}", state)
        if folder == "damaged":
            Path(state, "store/identity").write_bytes(b"\xff" * 7)
            os.truncate(f"{state}/store/meeting", 30)
            folder = "empty"
        environment = self.environment | ({"TIDEMESH_INVITATION": invitation} if invitation else {})
        if self.power_cuts:
            disk.settle(state)
            environment |= dict(LD_PRELOAD=os.path.abspath("machine"), MACHINE_FOLDER=os.path.abspath(state), MACHINE_SYNC_MS="20")
        self.shared.set_id(node, None)
        self.shared.ahead[node] = self.rng.randrange(3 * 86400 * S)
        address = f"198.18.0.{node + 1}:7400"
        how = ["host", "--title", "call"] if (node, folder) == (0, "new") else ["host"] if node == 0 else ["join"]
        flags = ["--state", state, "--listen", address, "--advertise", address, "--no-port-mapping", "--no-page", "--quiet",
                 "--cap-kbps", str(self.caps[node]), "--name", f"n{node} {clients.MARKER.decode()}"]
        self.log("start", node, folder, self.caps[node])
        with open(f"node-{node}.log", "a") as output:
            self.running[node] = subprocess.Popen(
                ["./wan", "clock", str(self.shared.ahead[node]), "./tidemesh", *how, *flags], stdin=subprocess.DEVNULL,
                stdout=output, stderr=output, env=environment)

    def back_up(self):
        self.log("backup")
        for node in self.running:
            os.mkdir(f"old-{node}", 0o700)
            os.mkdir(f"old-{node}/store", 0o700)
            for name in os.listdir(f"state-{node}/store"):
                with contextlib.suppress(OSError):  # the socket, and files that are being replaced
                    shutil.copy2(f"state-{node}/store/{name}", f"old-{node}/store")

    def kill(self, *nodes):
        nodes = [node for node in nodes if node in self.running]
        for node in nodes:
            if (code := self.running[node].poll()) is not None:
                self.log("died", node, code)
            self.log("kill", node)
            self.running[node].kill()
            self.paused.discard(node)
        for node in nodes:
            self.running.pop(node).wait()
            if self.power_cuts:
                disk.lose_unsynced(f"state-{node}")

    def leave(self, node, by_signal):
        self.log("leave", node)
        process = self.running.pop(node)
        if by_signal:
            process.send_signal(signal.SIGINT)
        else:
            self.background(self.command, node, "leave")
        return process

    def left(self, node, process):
        self.log("left", node, process.poll())
        process.kill()
        process.wait()

    def pause(self, *nodes):
        for node in self.awake(nodes):
            self.log("pause", node)
            self.running[node].send_signal(signal.SIGSTOP)
            self.paused.add(node)

    def resume(self, *nodes):
        for node in self.paused & set(nodes) & set(self.running):
            self.running[node].send_signal(signal.SIGCONT)
            self.paused.remove(node)
            self.log("resume", node)

    def starve(self, node, seconds, at_last=lambda: None):
        """It runs for 5 ms in every 40."""
        self.log("starve", node, True)
        process, until = self.running[node], self.now() + seconds * S
        while self.now() < until:
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.035)
            process.send_signal(signal.SIGCONT)
            time.sleep(0.005)
        at_last()
        self.log("starve", node, False)

    def set_cap(self, node, kbps):
        with self.connect(node) as link:
            self.log("cap", node, kbps)
            link.send(wire.SET_CAP, struct.pack("<?I", True, kbps))
            link.ask(wire.GET_STATUS, wire.STATUS)
        self.caps[node] = kbps

    # The network

    def rewire(self):
        blocked = {(a, b) for blocks in self.cuts.values() for senders, receivers in blocks for a in senders for b in receivers}
        for a in self.cast["nodes"]:
            for b in self.cast["nodes"]:
                self.map[a * WIDTH + b] = self.cast["delay"][a][b] + self.extra[a] + self.extra[b]
                self.map[(WIDTH + a) * WIDTH + b] = 10 ** 6 if (a, b) in blocked else int(self.cast["loss"][a][b] * 10 ** 6)

    def cut(self, name, *blocks):
        """Each block is (senders, receivers)."""
        self.cuts[name] = [(list(senders), list(receivers)) for senders, receivers in blocks]
        self.log("cut", name, self.cuts[name])
        self.rewire()

    def isolate(self, name, island, ways="both"):
        rest = [node for node in self.cast["nodes"] if node not in island]
        self.cut(name, *[(island, rest)] * (ways != "in"), *[(rest, island)] * (ways != "out"))

    def heal(self, name):
        del self.cuts[name]
        self.rewire()
        self.log("heal", name)

    def slow(self, node, ms):
        self.log("slow", node, ms * MS)
        self.extra[node] = ms * MS
        self.rewire()

    def line(self, node, kbps):
        """An uplink with 100 ms of buffer, of which the node is not told. 0 lifts it."""
        self.log("line", node, kbps)
        self.map[2 * WIDTH * WIDTH + node] = kbps

    def mixes_to(self, node):
        """How many datagrams of a mix's length each node has sent it so far."""
        first = (2 * WIDTH + 1 + node) * WIDTH
        return list(self.map[first:first + WIDTH])

    # Orders and questions

    def poll(self):
        """Records each node's status and memory, and returns the statuses."""
        statuses = {}
        for node in self.awake():
            with self.connect(node) as link:
                statuses[node] = link.status()
            pages = int(Path(f"/proc/{self.running[node].pid}/statm").read_text().split()[1])
            self.log("status", node, statuses[node], pages * mmap.PAGESIZE)
        return statuses

    def order(self, chair, do, who=None, remark="", **others):
        """`remark` is "void" for one that must not count, and "kill" for one after which its chair is killed at once."""
        action = {"do": do, **others} | ({} if who is None else {"who": self.id(who)})
        began, answer = self.now(), "no answer"
        if remark == "kill":
            answer = "done" if self.command(chair, "chair", do, others["text"])[0] == 0 else "refused"
        else:
            with contextlib.suppress(OSError), self.connect(chair) as link:
                began = self.now()
                answer = link.act(action)
        self.log("order", chair, action | ({} if who is None else {"who": action["who"][:16]}), answer, self.now(), remark, at=began)
        return answer == "done"

    def question(self, node):
        """As soon as the node listens, asks it for the attendance and the chat, as a person would."""
        def ask(*arguments):
            with contextlib.suppress(OSError):
                with self.connect(node):
                    began = self.now()
                self.log("asked", node, arguments[0], *self.command(node, *arguments), self.now(), at=began)

        self.background(ask, "attendance")
        self.background(ask, "chat", "--json")

    def survey(self):
        """What every node holds now, as its command line tells it."""
        def ask(node):
            (_, meeting), (_, chat), (_, attendance) = (self.command(node, *words) for words in (
                ("chair", "show", "--json"), ("chat", "--json"), ("attendance",)))
            return meeting and dict(at=self.now(), view=clients.view_of(json.loads(meeting)), attendance=attendance,
                                    chat={message["text"]: message["state"] for message in map(json.loads, chat.splitlines())})

        with ThreadPoolExecutor(6) as pool:
            self.finals = dict(zip(self.awake(), pool.map(ask, self.awake())))

    def agreed(self):
        held = [(frozenset(final["chat"]), frozenset(final["attendance"].splitlines()), "sending" in final["chat"].values())
                for final in self.finals.values() if final and final["view"]["standing"] in ("admitted", "catching_up")]
        return len(set(held)) == 1 and not held[0][2]

    def settle(self):
        """Ends the story, and waits until everybody agrees."""
        self.shared.flags[Shared.HUSH] = 1
        self.log("end")
        for _ in range(15):
            self.survey()
            if self.agreed():
                break
            self.wait(2)

    def end(self):
        """Stops everything, and returns the record."""
        self.wait(0.01)
        self.log("over")
        self.shared.flags[Shared.OVER] = self.map[-1] = 1
        for child in self.children:
            child.join()
        for process in self.running.values():
            process.kill()
        for process in (*self.running.values(), self.wan):
            process.wait()
        if any(child.exitcode for child in self.children) or self.wan.returncode:
            raise RuntimeError("a part of the harness died, so the record is not whole")
        return clients.collect_media(self.cast) | dict(
            cast=self.cast, wall_zero=self.wall_zero, story=sorted(self.story, key=lambda row: row[1]), finals=self.finals,
            office=clients.take("clerk.pickle"), wan=clients.take("wan.json", json.load), floods=clients.take("stranger.pickle"),
            files={node: files_of(node) for node in self.running if Path(f"state-{node}/store/meeting").exists()})


def files_of(node):
    """The modes in its folder, its log, and what that must not hold."""
    state = Path(f"state-{node}")
    secret, _ = wire.open_invitation((state / "store/meeting").read_text().strip())
    keys = [word for word in (state / "store/identity").read_text().split() if len(word) > 30]
    return {str(path): path.stat().st_mode for path in (state, *state.rglob("*"))}, Path(f"node-{node}.log").read_text(), ["tidemesh1_", secret.hex(), *keys]
