"""Only the known failure is excused."""

import subprocess
import sys
import unittest
from pathlib import Path

from expect_failure import SKIPPED


def outcome(how_often, script):
    command = [sys.executable, "-B", Path(__file__).with_name("expect_failure.py"), how_often, "was lost"]
    return subprocess.run([*command, "sh", "-c", script], capture_output=True).returncode


class ExpectFailure(unittest.TestCase):
    def test_the_known_failure_is_excused(self):
        for how_often in ("always", "sometimes"):
            self.assertEqual(outcome(how_often, "echo it was lost; exit 1"), SKIPPED)

    def test_another_failure_is_red(self):
        for how_often in ("always", "sometimes"):
            for script in ("echo it was late; exit 1", "echo it was lost; exit 2", "echo it was lost; kill -ABRT $$"):
                self.assertEqual(outcome(how_often, script), 1, script)

    def test_a_pass_is_noticed(self):
        self.assertEqual(outcome("always", "true"), 1)

    def test_a_bug_that_shows_by_chance_is_never_counted_as_passed(self):
        self.assertEqual(outcome("sometimes", "true"), SKIPPED)

    def test_a_misspelt_mark_is_red(self):
        self.assertEqual(outcome("often", "echo it was lost; exit 1"), 1)


if __name__ == "__main__":
    unittest.main()
