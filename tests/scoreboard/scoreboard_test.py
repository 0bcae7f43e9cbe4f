"""scoreboard_test.py LAB: what the scoreboard lets pass, and what it does not."""

import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from floors import shortfalls
from runs import FRAME_FAULTS, HERE, Run, listed_scenarios, read_report
from table import COLUMNS, lowered, overall_change, read_table, scenario_change

LAB = sys.argv.pop(1)
COLUMN = {column.name: column for column in COLUMNS}
SMALL = "nasty/three-people"


def table_of(figure, values, name="call"):
    return {(name, str(seed)): Run(False, {figure: value}, []) for seed, value in enumerate(values)}


def verdict(figure, before, after):
    return scenario_change(COLUMN[figure], table_of(figure, before), table_of(figure, after), "call").verdict


class Floors(unittest.TestCase):
    def short(self, name, breaches=(), missed=(), with_open=False, **figures):
        run = Run(False, {"on_time": 1, "worst_pair": 1, "rate_kbps": 400} | figures, [], breaches, missed)
        return [line.split()[0] for line in shortfalls(name, run, with_open)]

    def test_a_figure_that_is_low_or_absent_is_under_its_floor(self):
        self.assertEqual(self.short("limits/blackout"), [])
        self.assertEqual(self.short("limits/blackout", on_time=0.96, worst_pair=None), ["on_time", "worst_pair"])

    def test_a_breach_may_not_be_deeper_or_of_another_promise(self):
        self.assertEqual(self.short(SMALL, ["promise 3, starved pair: played only 96.0%"]), [])
        self.assertEqual(self.short(SMALL, ["promise 3, starved pair: played only 94.0%"]), ["played_in_a_breach"])
        self.assertEqual(self.short(SMALL, ["promise 4, over cap: 5.0% over"]), ["promise"])
        self.assertEqual(self.short("limits/own-queue", ["promise 4, over cap: 250.0% over"]), ["overrun"])

    def test_only_the_listed_expectations_may_be_missed_and_only_so_far(self):
        for figure, value, short in ("join_s", 1.5, False), ("join_s", 2.5, True), ("freeze_ms", 1.5, True):
            missed = [f"{figure} from 0 to 8 s was {value}, and should be at most 0.6"]
            self.assertEqual(self.short("limits/cold-start", missed=missed), [figure] * short)


class Comparing(unittest.TestCase):
    def test_a_change_counts_only_beyond_the_range_of_the_seeds(self):
        self.assertEqual(verdict("route_changes", [100, 150, 200], [190, 240, 290]), "")
        self.assertEqual(verdict("route_changes", [100, 150, 200], [210, 260, 310]), "WORSE")
        self.assertEqual(verdict("served_pairs", [0.8, 0.85, 0.9], [0.6, 0.7, 0.7]), "WORSE")
        self.assertEqual(verdict("served_pairs", [0.8, 0.85, 0.8], [1, 1, 1]), "better")

    def test_one_unlucky_seed_is_no_regression_and_two_are(self):
        self.assertEqual(verdict("cap_breaches", [0, 0, 0], [0, 9, 0]), "")
        self.assertEqual(verdict("cap_breaches", [0, 0, 0], [1, 1, 0]), "WORSE")

    def test_a_call_that_no_longer_plays_anything_is_worse(self):
        self.assertEqual(verdict("worst_pair", [0.9, 0.9, 0.9], [None, None, None]), "WORSE")

    def test_a_fall_that_passes_for_luck_is_still_named_as_lowered(self):
        before, after = [0.67, 1, 1], [0.5, 1, 0.83]
        self.assertEqual(verdict("served_pairs", before, after), "")
        tables = table_of("served_pairs", before), table_of("served_pairs", after)
        self.assertEqual(lowered(*tables), ["`call`: served_pairs from 0.89 to 0.7767"])
        self.assertEqual(lowered(*reversed(tables)), [])

    def test_a_small_cost_that_is_paid_everywhere_shows_overall(self):
        before = [1000 + 100 * seed for seed in range(12)]
        after = [1.04 * value for value in before]
        tables = table_of("control_bytes", before), table_of("control_bytes", after)
        self.assertEqual(verdict("control_bytes", before, after), "")
        self.assertEqual(overall_change(COLUMN["control_bytes"], *tables).verdict, "WORSE")


class Playing(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def scoreboard(self, *options, lab=LAB):
        command = [sys.executable, "-B", HERE / "scoreboard.py", "--lab", lab, "--table", self.folder / "table.csv"]
        return subprocess.run([*command, "--jobs", "1", *options], capture_output=True, text=True, check=False)

    def test_the_repositorys_table_is_not_written_without_a_cause(self):
        done = self.scoreboard(SMALL, "--write", "--table", HERE / "table.csv")
        self.assertEqual(done.returncode, 2)
        self.assertIn("--write needs --cause", done.stderr)

    def test_the_same_program_passes_and_a_worse_one_fails(self):
        self.assertEqual(self.scoreboard(SMALL).returncode, 1)
        self.assertEqual(self.scoreboard(SMALL, "--write", "--shaken").returncode, 0)
        self.assertEqual(self.scoreboard(SMALL).returncode, 0)
        worse = self.scoreboard(SMALL, "--sim=--hiccup-ms 300")
        self.assertEqual(worse.returncode, 1)
        self.assertIn(f"WORSE  {SMALL}: on_time", worse.stdout)
        self.assertIn("0/9", worse.stdout)  # it was given the other timings first

    def test_a_crash_fails_and_is_not_written(self):
        self.assertEqual(self.scoreboard(SMALL, "--write", lab="/bin/false").returncode, 1)
        self.assertEqual(read_table(self.folder / "table.csv"), {})

    def test_a_wrong_frame_or_a_dead_node_is_a_fault_and_a_starved_pair_is_not(self):
        file = self.folder / "report.json"
        scenario = HERE.parents[1] / "scenarios" / f"{SMALL}.toml"
        subprocess.run([LAB, "sim", scenario, "--threads", "1", "--json", file], capture_output=True, check=False)
        report = json.loads(file.read_text())
        self.assertEqual(read_report(report | {"broken_promises": ["promise 3, starved pair: at 5 s"]}).faults, [])
        self.assertTrue(read_report(report | {"broken_promises": ["viewer-1 died"]}).faults)
        for figure in FRAME_FAULTS:
            self.assertTrue(read_report(report | {"figures": report["figures"] | {figure: 1}}).faults, figure)

    def test_bad_options_are_refused(self):
        for options in (["no-such-call"], [SMALL, "--seeds", "1;2"], [SMALL, "--jobs", "0"]):
            refused = self.scoreboard(*options)
            self.assertNotEqual(refused.returncode, 0)
            self.assertNotIn("Traceback", refused.stderr)

    def test_the_table_has_the_listed_scenarios_and_no_others(self):
        in_table = {name for name, _ in read_table(HERE / "table.csv")}
        listed = listed_scenarios()
        self.assertLessEqual({each.name for each in listed if not each.full_size}, in_table)
        self.assertLessEqual(in_table, {each.name for each in listed})


if __name__ == "__main__":
    unittest.main()
