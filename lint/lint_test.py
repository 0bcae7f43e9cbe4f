"""Each linter finds a planted mistake in a new file, and none looks at an older one."""

import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

LINT = Path(__file__).resolve().parent
CMAKE = """
cmake_minimum_required(VERSION 3.25)
project(planted CXX)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
file(GLOB sources src/*.cpp)
add_library(planted ${sources})
target_compile_options(planted PRIVATE -Wall)
"""
PLANTED = {
    "src/format.cpp": ("int  spaced;\n", "clang-format-violations"),
    "src/warning.cpp": ("void idle() { int unused; }\n", "clang-diagnostic-unused-variable"),
    "src/halves.cpp": ("double half(int whole) { return 1.5 * (whole / 2); }\n", "bugprone-integer-division"),
    "src/alone.h": ("#pragma once\n\nint defined() { return 1; }\n", "misc-definitions-in-headers"),
    "tool/unused_test.py": ("import os\n", "F401"),
    "tool/untyped.py": ("def untyped(value):\n    return value\n", "no-untyped-def"),
    "tool/script": ("#!/bin/sh\nrm $1\n", "SC2086"),
    "tool/loose.js": ("export const same = (a, b) => a == b;\n", "eqeqeq"),
}


class Lint(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for settings in (".clang-format", ".clang-tidy"):
            shutil.copy(LINT.parent / settings, self.root)
        self.write("CMakeLists.txt", CMAKE)
        self.write("lint/older-files.txt", "# none\n")
        for path, (text, _) in PLANTED.items():
            self.write(path, text)

    def write(self, path, text):
        (self.root / path).parent.mkdir(parents=True, exist_ok=True)
        (self.root / path).write_text(text)

    def lint(self, *arguments):
        command = [sys.executable, "-B", LINT / "lint.py", *arguments]
        return subprocess.run(command, cwd=self.root, capture_output=True, text=True)

    def test_each_planted_mistake_fails(self):
        for path, (_, finding) in PLANTED.items():
            done = self.lint(path)
            self.assertEqual(done.returncode, 1, path)
            self.assertIn(finding, done.stdout)

    def test_a_header_is_checked_with_its_source(self):
        self.write("src/alone.cpp", '#include "alone.h"\n')
        self.assertIn("misc-definitions-in-headers", self.lint("src/alone.cpp", "src/alone.h").stdout)

    def test_a_cycle_of_imported_types_fails(self):
        self.write("web/src/hen.ts", 'import type { Egg } from "./egg";\nexport type Hen = Egg[];\n')
        self.write("web/src/egg.ts", 'import type { Hen } from "./hen";\nexport type Egg = Hen[];\n')
        self.assertIn("egg.ts > hen.ts", self.lint("web/src/hen.ts").stdout)

    def test_a_test_needs_no_annotations(self):
        self.write("tool/untyped_test.py", PLANTED["tool/untyped.py"][0])
        self.assertEqual(self.lint("tool/untyped_test.py").returncode, 0)

    def test_older_files_are_left_alone_even_when_they_have_moved(self):
        self.write("lint/older-files.txt", "".join(f"{path}\n" for path in PLANTED))
        (self.root / "tool").rename(self.root / "moved")
        self.write("src/fresh.py", "")
        self.assertIn("src/fresh.py", self.lint("--list").stdout)
        self.assertEqual(self.lint().returncode, 0)

    def test_a_path_that_does_not_exist_is_refused(self):
        self.assertEqual(self.lint("src/misspelt.cpp").returncode, 2)


if __name__ == "__main__":
    unittest.main()
