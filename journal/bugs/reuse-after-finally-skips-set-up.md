# reuse-after-finally-skips-set-up

Status: open
Class: B
Group: 1
Summary: `--reuse` takes a set-up command that has an input from the earlier run, though that run's `finally` has undone it, so the test that is `after:` it fails.

- **Found by** a model, by reading. A model reproduced it.
- **How it shows.** `--reuse` takes a set-up command that has an input, though the earlier run's `finally` has undone it. The test after it fails.
- **Cause.** That of [resume-after-finally-skips-set-up](resume-after-finally-skips-set-up.md): nothing says what `finally` undoes.
- **Tried.** Three designs, none built. Reusing nothing in a program with a `finally` takes `--reuse` from most that need it. Reusing only
  commands whose output is read misses a set-up that prints its address. Running again every command that another is `after:` needs the
  lineage of graphs that the planner doesn't trace, and still misses that set-up.
  No rule over the graph can be right for all: the test's program with a `finally` that only writes a report, and a set-up that can't be
  repeated, has the same graph. It was run: it succeeds with `--reuse` and with `resume`, and fails when the set-up runs again.
  The [one rule](../reuse.md) doesn't reach it: no loss would run the set-up again, and `resume` skips it too.
- **A fix to try.** Journal that a `finally` with commands has started, and have `resume` and `--reuse` ask for `--again` before they skip a finished step. Not built.
- **Test.** `checks/open-bugs/tests/reuse-after-finally-skips-set-up`, which is expected to fail.
