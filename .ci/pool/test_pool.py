"""The pool must fail whenever a job does, and say which."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from failures import reason
from jobs import parse
from machine import Load, Sample
from schedule import Schedule


def pool(declarations: str, *words: str) -> subprocess.CompletedProcess[str]:
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-B", str(Path(__file__).resolve().parent), *words]
        return subprocess.run(command, input=declarations, cwd=folder, capture_output=True, text=True, check=False)


def start_all(schedule: Schedule, is_load_light: bool) -> list[str]:
    return [job.name for job in iter(lambda: schedule.start_next(is_load_light), None)]


class Verdicts(unittest.TestCase):
    def assert_fails(self, declarations: str, said: str, *words: str) -> None:
        done = pool(declarations, *words)
        self.assertEqual(done.returncode, 1, done.stdout)
        self.assertIn(said, done.stdout + done.stderr)

    def test_jobs_that_pass(self) -> None:
        done = pool("b --needs a -- test -e made\na --prints hello -- sh -c 'echo hello | tee made'")
        self.assertEqual((done.returncode, done.stdout.splitlines()[-1]), (0, "Jobs: 2 passed, 0 failed"))

    def test_each_way_to_fail(self) -> None:
        self.assert_fails("a -- false\nb -- true", "runnable]\nJobs: 1 passed, 1 failed")
        self.assert_fails("a -- sh -c 'seq 3; false'", "FAILED a (exit status 1)\n      3 [")
        self.assert_fails("a -- sh -c 'kill -9 $$'", "FAILED a (exit status -9)")
        self.assert_fails("a -- no-such-program", "FAILED a (exit status 127)")
        self.assert_fails("a --seconds-max 1 -- sleep 600", "FAILED a (killed after 1 s)")
        self.assert_fails("a --prints '1 passed' -- echo 0 passed", "FAILED a (didn't print `1 passed`)")
        self.assert_fails("a -- false\nb --needs a -- true\nc --needs b -- true", "Jobs: 0 passed, 3 failed")
        self.assert_fails("a --declares -- echo a/b -- false", "FAILED a/b")

    def test_a_failure_is_shown_whole_and_its_parts_are_named(self) -> None:
        self.assert_fails("case/a -- sh -c 'seq 100; false'", "\n".join(map(str, range(1, 101))))
        self.assert_fails("a -- sh -c 'echo test b ... FAILED; false'", "(exit status 1)\n    test b ... FAILED")

    def test_each_part_has_its_own_reason(self) -> None:
        section = (
            "---- {0} stdout ----\n\nthread 'x' (7) panicked at src/{0}.rs:3:9:\nwrong\n  left: {0}\nstack backtrace:\n"
        )
        output = section.format("a") + section.format("b") + "VIOLATION seed 1\n  no_hang: late\n9 runs\n"
        self.assertEqual(reason(output, "test a ... FAILED"), "a.rs:3: wrong left: a")
        self.assertEqual(reason(output, "test b ... FAILED"), "b.rs:3: wrong left: b")
        self.assertEqual(reason(output, "VIOLATION seed 1"), "no_hang: late")

    def test_mistaken_names(self) -> None:
        self.assert_fails("a -- true", "No job's name starts with `b`", "a", "b")
        self.assert_fails("a --needs b -- true", "a needs b")
        self.assert_fails("a -- true\na -- true", "two jobs have one name")

    def test_a_part_runs_with_what_it_needs(self) -> None:
        jobs = "a -- true\nb -- false\nc --declares -- printf 'c/x --needs a -- true\\nc/y -- false'"
        self.assertEqual(pool(jobs, "c/x").stdout.splitlines()[-1], "Jobs: 3 passed, 0 failed")


class Order(unittest.TestCase):
    def test_the_longest_go_first_and_more_go_while_the_load_is_light(self) -> None:
        schedule = Schedule({"c": 90, "b": 50}, slots_min=2, slots_max=3)
        schedule.add(parse("\n".join(f"{name} --phase test -- true" for name in "abcd")))
        self.assertEqual(start_all(schedule, is_load_light=False), ["c", "b"])
        self.assertEqual(start_all(schedule, is_load_light=True), ["a"])

    def test_the_load_is_not_light_while_time_is_stolen_or_the_disk_is_behind(self) -> None:
        for stolen, disk_wait, is_light in [(0, 0, True), (100, 0, False), (0, 1, False)]:
            load = Load(Sample(0, 0, 0, 0, 0, 0, 0))
            for second in range(1, 200):
                load.note(Sample(second, 0, 0, 0, stolen * second, disk_wait * second, 0))
            self.assertEqual(load.is_light, is_light)

    def test_a_phase_waits_for_the_one_before_but_not_for_a_job_with_none(self) -> None:
        jobs = parse("a --phase compile -- true\nb -- true\nc --phase test --slots 9 -- true\nd --phase quiet -- true")
        schedule = Schedule({}, slots_min=2, slots_max=3)
        schedule.add(jobs)
        self.assertEqual(start_all(schedule, is_load_light=True), ["a", "b"])
        schedule.end(jobs[0], has_passed=False)
        self.assertEqual(start_all(schedule, is_load_light=True), ["c"])
        schedule.end(jobs[2], has_passed=True)
        self.assertEqual(start_all(schedule, is_load_light=True), ["d"])
