# idle-guard-loss-spends-once

Status: fixed
Class: B
Group: 11

- **Found by** a model.
- **How it showed.** An engine's guard is killed while it has no command. A `once` command that comes seconds later never
  runs, and the run fails, saying that it "had started when it was lost".
- **Likely cause.** an attempt takes its guard when it is made (crates/commands/src/runner.rs:116, attempt/mod.rs:93), and
  keeps it while it waits. The start is then recorded, and only the launch finds the guard dead.
- **Elsewhere.** a `live` command without `restart` whose `files` are still coming.
- **Fix.** An attempt that waits for leave ends as lost when its guard does, and the next has a new guard. See [frozen-once](../frozen-once.md).
- **Test.** `checks/cases/idle-guard-loss-spends-once`.
