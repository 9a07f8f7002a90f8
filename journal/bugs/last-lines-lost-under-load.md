# last-lines-lost-under-load

Status: open
Class: A
Group: 12
Summary: If a root or an engine stands still until the `--grace` of a stopped command is over, that command's last lines are missing from its log, with no mark.

- **Found by** a model, on 0.5.0: at a load over 150, seed 6 of `checks/history` once broke `last_lines_are_logged`.
- **Cause.** A log has one piece under way at a time. An engine that is ending, and its root, wait for the rest only for the grace and `LOG_DELIVERY_MAX`, which is 500 ms
  (`core/src/grace.rs`, and `shut_down` in `coordinator/ending.rs`). With the root paused for 8 s of a 60 s lease, 1 of 3 lines was logged. That this is what seed 6 met is likely, and not shown: one more try of it, ten times slower, broke nothing.
- **Tried.** Having the engine and the root wait until the commands are gone, or the lease ends. The simulator's stories passed, but the test still got 1 of 3 lines,
  and the cancel then took the whole lease of 60 s. By reading, the orchestrator kills a released engine after the grace, and nobody tells the root.
- **A fix to try.** Also give the orchestrator the longer of grace and lease, for an engine with a stopped command alone, and have it tell the root of that engine's exit.
- **Test.** `checks/open-bugs/tests/last-lines-lost-under-load`, which is expected to fail.
