"""Gives each node a clock of its own, by a Linux time namespace, so that it has to learn the others' offsets."""
import ctypes
import os

from api import SECOND

CLONE_NEWTIME = 0x80
LIBC = ctypes.CDLL(None, use_errno=True)


def ahead(node):
    """How far the node's clock is ahead of the true one, in microseconds: up to three days."""
    return node * 7_919_123_457


def enter(node):
    """Runs in the node's process, just before the program does."""
    if LIBC.unshare(CLONE_NEWTIME):
        raise OSError(ctypes.get_errno(), "no time namespace")
    seconds, microseconds = divmod(ahead(node), SECOND)
    with open("/proc/self/timens_offsets", "w") as offsets:
        offsets.write("".join(f"{clock} {seconds} {microseconds * 1000}\n" for clock in ("monotonic", "boottime")))
    if LIBC.setns(os.open("/proc/self/ns/time_for_children", os.O_RDONLY), CLONE_NEWTIME):
        raise OSError(ctypes.get_errno(), "cannot enter the time namespace")
