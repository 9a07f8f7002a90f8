# idle-guard-loss-spends-once

Status: open
Class: B
Group: 11
Summary: An engine's guard is killed while it has no command. A `once` command that comes seconds later never runs, and the run fails, saying that it "had started when it was lost".

- **Found by** a model.
- **How it showed.** An engine's guard is killed while it has no command. A `once` command that comes seconds later never
  runs, and the run fails, saying that it "had started when it was lost".
- **Likely cause.** an attempt takes its guard when it is made (crates/commands/src/runner.rs:116, attempt/mod.rs:93), and
  keeps it while it waits. The start is then recorded, and only the launch finds the guard dead.
- **Elsewhere.** a `live` command without `restart` whose `files` are still coming.
- **Tried.** Nothing yet.
- **A fix to try.** end a waiting attempt as lost as soon as its guard ends, before its start is recorded.
- **Test.** `checks/open-bugs/tests/idle-guard-loss-spends-once`, which is expected to fail.
