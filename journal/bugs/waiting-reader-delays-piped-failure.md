# waiting-reader-delays-piped-failure

Status: open
Class: C
Group: 18
Summary: A built-in between two commands of a named pool fails before it gives a byte to the second one's `stdin`. The run fails only once the pool has stood still for a lease.

- **Found by** a model, in every run. 0.5.0 does the same.
- **Cause.** The failure counts once a reader needs it, and a hand-off with no engine says so only of its `files` (`execution/demand.rs`).
  It gets no slot while its input is empty.
- **A fix to try.** Answer for every input of a waiting hand-off's only command.
- **Test.** `checks/open-bugs/tests/waiting-reader-delays-piped-failure`.
