# jammed-pool-shares-a-slot

Status: open
Class: A
Group: 18
Summary: Two commands share a pool's slot after a `--lease` if the pool stands still, as behind a full spool, or if only `live` commands and readers of endless streams hold it. They also do, with a warning, once the follower of an unchecked or `live` command has waited for the whole `--deadline`. Don't count on such a pool to guard a device.

- **Found by** a model, as what the fix of [pool-passes-slots](pool-passes-slots.md) leaves. The manual says so.
- **Cause.** `relieve_still_pools` and `serve_followers`, in `crates/core/src/placement/admission.rs`. A `live` command, or a reader of `stdin()`, may end by
  itself, and then the pool would not have stood still. An unchecked command that outlasts the deadline may too (`patience.rs`).
- **A fix to try.** Fail by name where it now shares, unless the holder's commands have all exited, which its owner would have to be told.
  That ends runs which now succeed. See [the design](../slots-and-drains.md).
- **Test.** `open_bug_the_reader_of_a_live_command_that_would_end_starts_beside_it`, in `crates/sim/tests/stories/named_pools/slots.rs`, is expected to panic.
