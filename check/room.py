"""A small meeting of real nodes, and what the probes share. It runs in a folder and a network namespace of its own."""
import contextlib
import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from basics import PROGRAM as PROGRAM, given as given, soon as soon
from member import Member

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


def isolate():
    """Starts this script again with a network, mounts and a process table of its own. Returns whether it has them."""
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background shell ignores it, and so would all that we start
    if os.getpid() != 1 or not os.environ.get("PROMISES_INSIDE"):
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        unshare = ["unshare", *["--map-root-user"] * bool(os.getuid()), "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        if subprocess.run([*unshare, "true"]).returncode:
            return False
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {"PROMISES_INSIDE": "1"})
    return subprocess.run("ip link set lo up && ip route add local 198.18.0.0/24 dev lo", shell=True).returncode == 0


class Room:
    """`room[name]` is a member. Where members are named by letters, the host is a."""

    def __init__(self, seed):
        self.seed = seed
        self.nodes, self.others, self.environment = {}, [], {"HOME": os.getcwd(), "PATH": os.environ["PATH"]}
        self.machines, self.homes, self.afterwards = {}, {}, contextlib.ExitStack()
        self.members, self.cap, self.cuts = {}, 8000, 0

    def __getitem__(self, name: str) -> Member:
        if name not in self.members:
            number = ord(name) - 96 if len(name) == 1 else 27 + len(self.members)
            self.members[name] = Member(self, name, f"198.18.0.{number}")
        return self.members[name]

    def close(self):
        for process in self.others:
            process.kill()
            process.wait()
        self.afterwards.close()

    def build(self, source, *flags):
        if not (built := Path(Path(source).stem).resolve()).exists():
            subprocess.run(["g++", "-std=c++20", "-O1", *flags, HERE / source, "-o", built], check=True)
        return built

    def machine(self, name, **settings):
        """From its next start on, the node runs on the machine that machine.cpp makes of these settings."""
        self.machines.setdefault(name, {"LD_PRELOAD": str(self.build("machine.cpp", "-shared", "-fPIC"))})
        self.machines[name] |= {f"MACHINE_{key.upper()}": str(value) for key, value in settings.items()}

    def set_clock(self, name, seconds_ahead):
        self.machine(name, ahead_us=int(seconds_ahead * 1e6))

    def small_disk(self, folder, size):
        given(subprocess.call(f"mkdir {folder} && mount -t tmpfs -o size={size},mode=700 none {folder}", shell=True) == 0, "mount")
        self.afterwards.callback(subprocess.call, ["umount", "--lazy", folder])
        return folder

    def filter(self, table, rules):
        """Adds a table of nftables, and returns what takes it away. The end of the probe does that too."""
        given(subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode == 0, "nft")
        return self.afterwards.callback(lambda: subprocess.run(["nft", "delete", "table", "ip", table], stderr=subprocess.DEVNULL))

    def drop(self, *matches):
        """Drops what matches, and returns what heals that."""
        self.cuts += 1
        rules = "".join(f"{match} drop\n" for match in matches)
        return self.filter(f"cut{self.cuts}", f"table ip cut{self.cuts} {{\nchain in {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")

    def sever(self, names, only=""):
        island = "{ " + ", ".join(self[name].ip for name in names) + " }"
        return self.drop(f"{only} ip saddr {island} ip daddr != {island}", f"{only} ip daddr {island} ip saddr != {island}")

    @contextlib.contextmanager
    def cut(self, names, only=""):
        heal = self.sever(names, only)
        yield
        heal()

    def lose(self, percent):
        return self.filter("loss", "table ip loss {\n chain in {\n type filter hook input priority 0; "
                           f"meta l4proto udp numgen random mod 100 <= {percent - 1} drop\n }}\n}}\n")

    def start(self, name, *how, **options):
        return self[name].start(*how, **options)

    def launch(self, log, *command, **pipes):
        with open(log, "a") as output:
            self.others.append(subprocess.Popen(command, **dict(env=self.environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output) | pipes))
        return self.others[-1]

    def spawn(self, name, *arguments, **pipes):
        return self[name].spawn(f"{name}.txt", *arguments, **pipes)

    def gather(self, names, *flags):
        self.start("a", "host", "--title", "call", *flags)
        self.invitation = self.invite("a")
        for name in names:
            self.start(name, "join", self.invitation)
        given(soon(lambda: all(len(self.view(name)["people"]) == len(names) + 1 and self.view(name)["standing"] == "admitted"
                               for name in self.nodes)), "they do not all meet")

    def convene(self, names, *hosts_flags, flags=lambda name: (), pages=()):
        """The first hosts. Returns the members, once they have met."""
        first, *others = names
        self.invitation = self.start(first, "host", "--title", "Daily call", *hosts_flags, *flags(first), page=first in pages).invite()
        for name in others:
            self.start(name, "join", self.invitation, *flags(name), page=name in pages)
        self.meet(names)
        return [self[name] for name in names]

    def meet(self, names):
        """Waits until each is in, lists them all, and has the whole attendance."""
        def has_met(view):
            return view["standing"] == "admitted" and view.get("attendance_complete", True) and {person["name"] for person in view["people"]} >= set(names)
        given(soon(lambda: all(has_met(self.view(name)) for name in names), 60), f"{names} do not all meet")

    def link(self, name):
        return self[name].link()

    def run(self, name, *arguments, typed=""):
        return self[name].run(*arguments, typed=typed, patience=30)[:2]

    def chair(self, name, *arguments):
        return self.run(name, "chair", *arguments)[0] == 0

    def invite(self, name):
        return self[name].invite()

    def view(self, name):
        return self[name].view()

    def flagged(self, name, flag):
        return sorted(person["name"] for person in self.view(name)["people"] if person.get(flag))

    def stands(self, name, standing):
        return soon(lambda: self.view(name)["standing"] == standing)

    def chat(self, name):
        return [json.loads(line)["text"] for line in self.run(name, "chat", "--json")[1].splitlines()]

    def visits(self, name):
        return list(csv.DictReader(self.run(name, "attendance")[1].splitlines()))

    def send(self, how, *names):
        for name in names:
            self.nodes[name].send_signal(how)

    def stop(self, *names, how=signal.SIGKILL):
        self.send(how, *names)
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
