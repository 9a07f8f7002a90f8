# frozen-attempt-holds-port

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A root is killed while the list for an `each` is still being printed. After `resume` an item starts
  afresh before its frozen attempt is gone, finds its lock taken, and fails the run.
- **Likely cause.** crates/core/src/coordinator/dormancy.rs:139. A fresh start waits for its token to be spent, but not for
  the old attempt's end.
- **Elsewhere.** ports and GPU memory (not tried).
- **Tried.** Nothing yet.
- **A fix to try.** on a woken engine, start nothing until the attempts that it has given up are gone.
- **Test.** `checks/open-bugs/tests/frozen-attempt-holds-port`, which is expected to fail.
