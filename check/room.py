"""A small meeting of real nodes, and what the probes share. It runs in a folder and a network namespace of its own."""
import contextlib
import csv
import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import wire

PROGRAM = Path("build/tidemesh").resolve()
HERE = Path(__file__).resolve().parent
PROBES = {}


class Broken(Exception):
    pass


def probe(function: Callable[["Room"], None]) -> Callable[["Room"], None]:
    PROBES[function.__name__.replace("_", "-")] = function
    return function


def need(held, complaint):
    if not held:
        raise Broken(complaint)


def soon(condition, seconds=10):
    give_up = time.monotonic() + seconds
    while not (held := condition()) and time.monotonic() < give_up:
        time.sleep(0.05)
    return held


def given(held, what):
    """For what a probe needs before it can begin."""
    if not held:
        raise RuntimeError(f"could not set up: {what}")


class Room:
    """Nodes are named by letters. The host is a."""

    def __init__(self, seed):
        self.seed = seed
        self.nodes, self.others, self.environment = {}, [], {"HOME": os.getcwd(), "PATH": os.environ["PATH"]}
        self.machines, self.homes, self.afterwards = {}, {}, contextlib.ExitStack()

    def build(self, source, *flags):
        if not (built := Path(Path(source).stem).resolve()).exists():
            subprocess.run(["g++", "-std=c++20", "-O1", *flags, HERE / source, "-o", built], check=True)
        return built

    def machine(self, name, **settings):
        """From its next start on, the node runs on the machine that machine.cpp makes of these settings."""
        self.machines.setdefault(name, {"LD_PRELOAD": str(self.build("machine.cpp", "-shared", "-fPIC"))})
        self.machines[name] |= {f"MACHINE_{key.upper()}": str(value) for key, value in settings.items()}

    def filter(self, table, rules):
        """Adds a table of nftables, and returns what takes it away. The end of the probe does that too."""
        given(subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode == 0, "nft")
        return self.afterwards.callback(lambda: subprocess.run(["nft", "delete", "table", "ip", table], stderr=subprocess.DEVNULL))

    def lose(self, percent):
        return self.filter("loss", "table ip loss {\n chain in {\n type filter hook input priority 0; "
                           f"meta l4proto udp numgen random mod 100 <= {percent - 1} drop\n }}\n}}\n")

    def start(self, name, *how):
        address = f"198.18.0.{ord(name) - 96}:7400"
        where = [] if name in self.homes else ["--listen", address, "--advertise", address]
        self.nodes[name] = self.spawn(name, *how, "--name", name, *where, "--no-page", "--quiet",
                                      "--no-port-mapping", "--cap-kbps", "8000", env=self.environment | self.machines.get(name, {}))
        for _ in range(2500):
            with contextlib.suppress(OSError), self.link(name):
                return
            time.sleep(0.002)
        given(False, f"{name} does not start")

    def spawn(self, name, *arguments, **pipes):
        with open(f"{name}.txt", "a") as log:
            self.others.append(subprocess.Popen([*self.homes.get(name, ()), PROGRAM, *arguments, "--state", name],
                                                **dict(env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log) | pipes))
        return self.others[-1]

    def gather(self, names, *flags):
        self.start("a", "host", "--title", "call", *flags)
        self.invitation = self.invite("a")
        for name in names:
            self.start(name, "join", self.invitation)
        given(soon(lambda: all(len(self.view(name)["people"]) == len(names) + 1 and self.view(name)["standing"] == "admitted"
                               for name in self.nodes)), "they do not all meet")

    def link(self, name):
        return wire.Link(f"{name}/api.sock", 15)

    def run(self, name, *arguments, typed=""):
        result = subprocess.run([PROGRAM, *arguments, "--state", name], env=self.environment, input=typed, text=True, capture_output=True, timeout=30)
        return result.returncode, result.stdout

    def chair(self, name, *arguments):
        return self.run(name, "chair", *arguments)[0] == 0

    def invite(self, name):
        return re.search(r"tidemesh1_\S+", self.run(name, "invite")[1])[0]

    def view(self, name):
        with self.link(name) as link:
            return json.loads(link.ask(wire.FOLLOW, wire.MEETING))

    def flagged(self, name, flag):
        return sorted(person["name"] for person in self.view(name)["people"] if person.get(flag))

    def stands(self, name, standing):
        return soon(lambda: self.view(name)["standing"] == standing)

    def chat(self, name):
        return [json.loads(line)["text"] for line in self.run(name, "chat", "--json")[1].splitlines()]

    def visits(self, name):
        return list(csv.DictReader(self.run(name, "attendance")[1].splitlines()))

    def stop(self, *names, how=signal.SIGKILL):
        for name in names:
            self.nodes[name].send_signal(how)
        for name in names:
            self.nodes.pop(name).wait(20)

    def back_up(self, name):
        time.sleep(1)
        shutil.copytree(name, f"{name}.old", ignore=shutil.ignore_patterns("api.sock", "*.tmp", "*.new"))

    def restore(self, name):
        self.stop(name)
        shutil.rmtree(name)
        shutil.copytree(f"{name}.old", name)

    @contextlib.contextmanager
    def delayed(self, *names):
        """They answer 0.8 s late, as after a lost datagram or two."""
        for name in names:
            self.nodes[name].send_signal(signal.SIGSTOP)
        thaw = subprocess.Popen(["sh", "-c", "sleep 0.8; kill -CONT " + " ".join(str(self.nodes[name].pid) for name in names)])
        yield
        thaw.wait()
