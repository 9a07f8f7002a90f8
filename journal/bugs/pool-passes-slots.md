# pool-passes-slots

Status: fixed
Class: A
Group: 18

- **Found by** a model.
- **How it showed.** A pool has one slot. An unchecked command there is merely slow, and after a lease the next command
  starts beside it.
- **Likely cause.** crates/core/src/placement/admission.rs:104 takes every unchecked command for one that may never end.
- **Elsewhere.** (from the journal) a `once` or `live` holder that is merely slow.
- **Fix.** A holder is taken for endless only if the program says so: it is `live`, or reads an endless stream. Behind an unchecked command a step waits, and after a lease the run names both.
- **Test.** `nothing_starts_beside_an_unchecked_command_that_is_merely_slow` and the one after it, in `crates/sim/tests/stories/named_pools/slots.rs`.
- **Cost.** An unchecked server, or a slow endless printer, that shares a full pool with the step that would end it now waits for the
  `--deadline` ([slot-wait-never-ends](slot-wait-never-ends.md)). A slow command is safe only for that long. [The design](../slots-and-drains.md) says why, and [jammed-pool-shares-a-slot](jammed-pool-shares-a-slot.md) what is left.
