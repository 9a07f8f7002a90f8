# logs-wrong-after-take-over

Status: open
Class: A
Group: 12
Summary: The machine of a replica is paused, and another replica ends its run as cancelled. When the machine wakes, the old root adds to the log of that ended run.

- **Found by** a model.
- **How it showed.** The machine of a replica is paused, and another replica ends its run as cancelled. When the machine
  wakes, the old root adds to the log of that ended run.
- **Likely cause.** crates/engine/src/root/reporting/mod.rs:72. A root sends its log without a fence.
- **Elsewhere.** (from the journal, not tried) a thaw doesn't restore files that the lost machine had been sent.
- **Tried.** Nothing yet.
- **A fix to try.** have whoever ends a run close each of its series with a conditional write.
- **Test.** `checks/open-bugs/tests/logs-wrong-after-take-over`, which is expected to fail.
