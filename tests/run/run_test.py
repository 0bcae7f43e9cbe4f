"""`tidemesh-lab run`, as its user sees it. A slow host may make a run invalid, but never wrong."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

HERE = Path(__file__).resolve().parent
LAB = Path(os.environ["TIDEMESH_BUILD"]) / "tidemesh-lab"
THREE_TOWNS = HERE / "three-towns.toml"
ALWAYS_ZERO = ("wrong_frames", "misordered_frames", "late_frames", "unreported_misses")
SKIPPED = 77


def wait_for(condition, patience_s=60):
    give_up = time.monotonic() + patience_s
    while not condition():
        assert time.monotonic() < give_up, "waited in vain"
        time.sleep(0.05)


class Story(unittest.TestCase):
    def setUp(self):
        folder = self.enterContext(tempfile.TemporaryDirectory(prefix="run-"))
        self.folder = Path(folder)
        self.scratch = self.folder / "tmp"
        self.scratch.mkdir()

    def start(self, scenario, *flags, wrapper=(), program=LAB, **options):
        command = [*wrapper, program, "run", scenario, "--json", self.folder / "report.json", *flags]
        lab = self.enterContext(subprocess.Popen(command, env={**os.environ, "TMPDIR": str(self.scratch)}, **options))
        self.addCleanup(lab.kill)
        return lab

    def report_of(self, lab):
        lab.wait(timeout=300)
        report = json.loads((self.folder / "report.json").read_text())
        self.assertEqual(report["exit_code"], lab.returncode)
        for figure in ALWAYS_ZERO:
            self.assertEqual(report["figures"][figure], 0, figure)
        return report

    def expect_all_held(self, report):
        """Call it last. A run that was too slow for its timing to count is not a pass."""
        if not report["valid"]:
            self.assertEqual(report["exit_code"], 3)
            self.skipTest("the host was too slow, so only promises 1 and 2 were judged")
        self.assertEqual(report["broken_promises"] + report["missed_expectations"], [])
        self.assertEqual(report["exit_code"], 0)

    def nodes(self):
        """The processes whose state folders are this story's."""
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if str(self.scratch).encode() in (process / "cmdline").read_bytes():
                    found.append(int(process.name))
            except OSError:
                pass  # it has just ended
        return found

    def with_accidents(self):
        scenario = self.folder / "accidents.toml"
        scenario.write_text(THREE_TOWNS.read_text() + (HERE / "accidents.toml").read_text())
        return scenario


class SmallCall(Story):
    def test_it_passes_or_says_that_the_host_was_too_slow(self):
        report = self.report_of(self.start(HERE.parents[1] / "scenarios/small-call.toml"))
        self.assertEqual(report["valid"], report["figures"]["lab_lag_ms"] <= 10)
        for figure in ("on_time", "cores_per_peer", "max_cores", "max_rss_mb"):
            self.assertGreater(report["figures"][figure], 0, figure)
        self.assertEqual(self.nodes() + list(self.scratch.iterdir()), [])
        self.expect_all_held(report)


class Starved(Story):
    def test_nodes_that_wait_for_a_core_make_the_run_invalid_though_the_lab_keeps_time(self):
        if not Path("/proc/self/schedstat").exists():
            sys.exit(SKIPPED)
        on_one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
        starved = self.folder / "starved"
        starved.write_text(f'#!/bin/sh\nexec {" ".join(on_one_core)} nice -n 39 "{LAB.with_name("tidemesh")}" "$@"\n')
        starved.chmod(0o755)
        hog = self.enterContext(subprocess.Popen(["timeout", "300", *on_one_core, "sh", "-c", "while :; do :; done"]))
        self.addCleanup(hog.terminate)
        report = self.report_of(self.start(THREE_TOWNS, "--duration", "12", "--program", starved))
        self.assertEqual((report["valid"], report["exit_code"]), (False, 3))


class Accidents(Story):
    def test_no_accident_breaks_a_promise_and_everyone_comes_back(self):
        record = self.folder / "record"
        report = self.report_of(self.start(self.with_accidents(), "--record", record))
        host = json.loads((record / "host-0.json").read_text())
        self.assertEqual(len({fault["kind"] for fault in host["faults"]}), 8)
        self.assertEqual(host["deaths"], [])
        for played in record.glob("*.played"):
            last_at_us = int.from_bytes(played.read_bytes()[-24:-16], "little")
            self.assertGreater(last_at_us, 20e6, played.name)
        self.expect_all_held(report)

    def test_nor_in_virtual_time_where_the_host_cannot_be_too_slow(self):
        subprocess.run([LAB, "sim", self.with_accidents(), "--threads", "1"], check=True)


class Guests(Story):
    def test_they_see_and_are_seen_over_webrtc_through_accidents(self) -> None:
        report = self.report_of(self.start(HERE / "guests.toml"))
        self.assertGreater(report["figures"]["on_time"], 0)
        self.expect_all_held(report)

    def test_they_relay_for_each_other_where_their_host_is_short(self) -> None:
        report = self.report_of(self.start(HERE / "pods.toml"))
        self.assertGreater(report["figures"]["on_time"], 0)
        self.expect_all_held(report)


class SlewedClocks(Story):
    def test_no_slew_makes_a_frame_late(self):
        report = self.report_of(self.start(HERE / "slewed.toml"))
        self.assertGreater(report["figures"]["on_time"], 0)

    def test_those_who_come_before_the_founder_has_company_get_in(self):
        scenario = self.folder / "early.toml"
        scenario.write_text((HERE / "slewed.toml").read_text().replace("start_s = 0.5", "start_s = 0.001"))
        self.assertGreater(self.report_of(self.start(scenario, "--duration", "8"))["figures"]["on_time"], 0)

    def test_nor_through_shared_memory(self):
        report = self.report_of(self.start(HERE / "slewed.toml", "--share-memory", "--node-flag=--batch-ms=5"))
        self.assertGreater(report["figures"]["on_time"], 0)
        self.assertIn("shared memory", report["remarks"][0])


class Interrupted(Story):
    def interrupt_with(self, number):
        # Whoever runs the tests may have Ctrl-C ignored, and the lab would respect that.
        lab = self.start(THREE_TOWNS, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        wait_for(lambda: len(self.nodes()) >= 5)
        os.kill(self.nodes()[0], signal.SIGSTOP)
        lab.send_signal(number)
        self.assertEqual(lab.wait(timeout=60), -number)

    def test_ctrl_c_leaves_no_process_and_no_folder(self):
        self.interrupt_with(signal.SIGINT)
        self.assertEqual(self.nodes() + list(self.scratch.iterdir()), [])

    def test_sigkill_leaves_no_process(self):
        self.interrupt_with(signal.SIGKILL)
        wait_for(lambda: not self.nodes())


class NodeDies(Story):
    def test_a_node_that_ends_by_itself_fails_the_run(self):
        lab = self.start(THREE_TOWNS, "--duration", "8")
        wait_for(lambda: len(self.nodes()) >= 5)
        os.kill(max(self.nodes()), signal.SIGKILL)
        report = self.report_of(lab)
        self.assertEqual(report["exit_code"], 1)
        self.assertIn("ended by itself", "".join(report["broken_promises"]))


class BadInput(Story):
    def test_each_mistake_gets_one_line(self):
        for flags, complaint in (
            (["--program", "/no/such/node"], "cannot run /no/such/node"),
            (["--node-flag=--no-such-flag"], "--no-such-flag"),
            (["--hosts", "localhost,localhost:7391"], "--host-index"),
            (["--hosts", "localhost,localhost:7391", "--host-index", "2"], "must be below 2"),
        ):
            lab = self.start(THREE_TOWNS, *flags, stderr=subprocess.PIPE, text=True)
            lines = lab.communicate(timeout=60)[1].splitlines()
            self.assertEqual((lab.returncode, len(lines)), (2, 1), lines)
            self.assertIn(complaint, lines[0])


class SeveralHosts(Story):
    """Each host is a network namespace, joined to the others by a bridge."""

    def ip(self, words):
        subprocess.run(["ip", *words.split()], check=True)

    def start_hosts(self, scenario, *flags, count=3, mtu=1500, program=LAB):
        self.ip("link add name bridge0 up type bridge")
        self.addCleanup(self.ip, "link delete bridge0")
        hosts = [f"192.0.2.{index + 1}" for index in range(count)]
        return [self.start_host(scenario, flags, hosts, index, mtu, program) for index in range(count)]

    def start_host(self, scenario, flags, hosts, index, mtu, program):
        script = (
            "echo; read plugged_in; ip link set lo up; ip link set eth0 up; "
            f'ip address add {hosts[index]}/24 dev eth0; exec "$@"'
        )
        lab = self.start(
            scenario,
            *("--hosts", ",".join(hosts), "--host-index", str(index), *flags),
            program=program,
            wrapper=("unshare", "--net", "sh", "-ec", script, "sh"),
            **dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True),
        )
        lab.stdout.readline()
        self.ip(f"link add name cable{lab.pid} up mtu {mtu} master bridge0 type veth peer name eth0 mtu {mtu} netns {lab.pid}")
        print(file=lab.stdin, flush=True)
        return lab

    def test_the_hosts_make_one_report_of_a_call_with_accidents(self):
        labs = self.start_hosts(self.with_accidents())
        print(*labs[0].communicate(timeout=300))
        report = self.report_of(labs[0])
        self.assertEqual([lab.wait(timeout=60) for lab in labs[1:]], [0, 0])
        hosts = report["detail"]["hosts"]
        self.assertEqual(sum(host["peers"] for host in hosts), 13)
        self.assertTrue(all(host["from_hosts"] > 0 and host["lost"] == 0 for host in hosts), hosts)
        if report["valid"]:
            self.assertEqual(report["remarks"], [])

    def test_a_bundle_spreads_one_region_and_its_sites_over_hosts_with_large_packets(self):
        bundle = self.folder / "a bundle"
        subprocess.run([HERE.parents[1] / "lab/bundle", LAB.parent, bundle], check=True)
        labs = self.start_hosts(HERE / "one-town.toml", "--mtu", "9000", "--share-packets",
                                count=4, mtu=9000, program=bundle / LAB.name)
        print(*labs[0].communicate(timeout=300))
        report = self.report_of(labs[0])
        self.assertEqual([lab.wait(timeout=60) for lab in labs[1:]], [0, 0, 0])
        first, *others = report["detail"]["hosts"]
        self.assertEqual(first["peers"], 0)
        self.assertTrue(all(3 <= host["peers"] <= 5 and host["lost"] == 0 for host in others), others)
        seconds = report["detail"]["hosts_by_second"]
        self.assertEqual(len(seconds), 14)
        self.assertAlmostEqual(3 * sum(s["datagrams"] for s in seconds), sum(host["datagrams"] for host in others))
        self.expect_all_held(report)

    def test_guests_play_on_every_host(self) -> None:
        record = self.folder / "record"
        labs = self.start_hosts(HERE / "guests.toml", "--duration", "12", "--record", record)
        print(*labs[0].communicate(timeout=300))
        self.report_of(labs[0])
        self.assertEqual([lab.wait(timeout=60) for lab in labs[1:]], [0, 0])
        self.assertEqual(sum(played.stat().st_size > 0 for played in record.glob("*.played")), 13)

    def test_packets_that_the_route_cannot_take_are_refused(self):
        for lab in self.start_hosts(THREE_TOWNS, "--mtu", "9000"):
            self.assertIn("1500 bytes at most", lab.communicate(timeout=60)[1])
            self.assertEqual(lab.returncode, 2)

    def test_one_host_is_cut_off_and_another_is_killed(self):
        labs = self.start_hosts(THREE_TOWNS)
        self.assertIn("10 of 24 s", labs[0].stderr.readline())
        self.ip(f"link set cable{labs[1].pid} nomaster")
        time.sleep(3)
        self.ip(f"link set cable{labs[1].pid} master bridge0")
        time.sleep(2)
        labs[2].kill()
        print(*labs[0].communicate(timeout=300))
        remarks = "\n".join(self.report_of(labs[0])["remarks"])
        self.assertRegex(remarks, r"nothing from 192.0.2.2 reached .*; judged as a cut")
        self.assertRegex(remarks, r"192.0.2.3 was lost .* crash of its 5 peers")
        self.assertNotIn("192.0.2.2 was lost", remarks)


def move_into_own_network():
    isolate = ["unshare", "--map-root-user", "--net"]
    if subprocess.run([*isolate, "true"]).returncode != 0:
        print("skipped: this user may not make network namespaces")
        sys.exit(SKIPPED)
    os.execvpe(isolate[0], [*isolate, sys.executable, "-B", *sys.argv], {**os.environ, "OWN_NETWORK": "1"})


if __name__ == "__main__":
    if "SeveralHosts" in "".join(sys.argv) and "OWN_NETWORK" not in os.environ:
        move_into_own_network()
    result = unittest.main(exit=False, verbosity=2).result
    sys.exit(1 if not result.wasSuccessful() else SKIPPED if result.skipped else 0)
