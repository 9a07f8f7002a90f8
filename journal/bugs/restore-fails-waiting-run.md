# restore-fails-waiting-run

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** The database is backed up while a run builds. The run gets one approval, and waits for a second. After a
  restore it ends as `failed`, "another service took it over", though none has, and its `finally` never runs.
- **Likely cause.** the woken run's root ends the earlier term with `Heir::ByHand` (crates/run/src/term.rs:132-133), as a
  stranger would. The restored row still has that term, so crates/service/src/queue/supervisor/inheritance.rs:38-39 and 144
  take the run for lost. A run that waits has no ending for line 33 to find first.
- **Elsewhere.** three runs, two of them with no approval, that `submit --resume` had queued again since the backup.
- **Tried.** Nothing yet.
- **A fix to try.** name a later term of the same service as `Heir::Term`, or start the walk at the keeper when `is_later`
  says that it is this service's.
- **Test.** `checks/open-bugs/tests/restore-fails-waiting-run`, which is expected to fail.
