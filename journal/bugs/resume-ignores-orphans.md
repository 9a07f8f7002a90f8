# resume-ignores-orphans

Status: fixed

Found by a model, testing state.

**How it showed.** `resume` doesn't wait for the killed root's engines. Their commands go on for a lease, beside their
own replacements, and after `finally` has cleaned up and the run has exited 0.

**Cause.** Only `cancel` waited for the last root's engines.

**Fix.** Before a root lets its first engine in, its lease is in the journal (`Entry::Orphans`). It takes that back as
it ends, if all its engines are known to be gone. A root that finds the entry holds every command, and `finally`, for
that long. An unsynced entry was tried first, and the simulator showed the overlap after a crash that lost it. A journal
of an earlier release has no entry, and is waited for too.

**Test.** `a_killed_roots_engines_are_waited_out`, in `crates/cli/tests/runs/faults/overlaps.rs`.

**Cost.** After a killed root that had engines, `resume` starts no command for a lease, however long ago that was. One
more synced journal record for each root, and a new kind of entry. Speed not measured.
