# frozen-orphan-holds-locks

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A run's root is killed, so its command is frozen with a lock. `cancel` leaves it so, unless the program
  has a `finally`. The next run can't get the lock for two minutes.
- **Likely cause.** (read) crates/cli/src/commands/cancel.rs:75 winds up only a run that has a `finally`.
- **Elsewhere.** ports and GPUs (not tried).
- **Tried.** Nothing yet.
- **A fix to try.** wind up every interrupted run. Don't kill each command that holds a lock: `cargo` and most databases do,
  and would lose their dormancy.
- **Test.** `checks/open-bugs/tests/frozen-orphan-holds-locks`, which is expected to fail.
