# busy-mirror-waited-for-each-call

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** While another run is stuck with a mirror, every read_git of that repository waits 15 s, one after
  another.
- **Likely cause.** crates/storage/src/sources/git/mirror.rs:52-53 begins a new wait for each checkout, inside the lock that
  the run's calls queue for.
- **Elsewhere.** that lock is one of 16, so other repositories can queue behind it too.
- **Tried.** Nothing yet.
- **A fix to try.** remember that the wait ran out, and keep one private mirror for the run's later calls.
- **Test.** `checks/open-bugs/tests/busy-mirror-waited-for-each-call`, which is expected to fail.
