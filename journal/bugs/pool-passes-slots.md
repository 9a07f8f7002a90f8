# pool-passes-slots

Status: open
Class: A
Group: 18
Summary: A pool has one slot. An unchecked command there is merely slow, and after a lease the next command starts beside it.

- **Found by** a model.
- **How it showed.** A pool has one slot. An unchecked command there is merely slow, and after a lease the next command
  starts beside it.
- **Likely cause.** crates/core/src/placement/admission.rs:104 takes every unchecked command for one that may never end.
- **Elsewhere.** (from the journal) a `once` or `live` holder that is merely slow.
- **Tried.** Nothing yet.
- **A fix to try.** a slow command can't be told from a server, so no fix is possible at run time. Share only behind `live`,
  or where the pool asks for it, and refuse or report the other shape.
- **Mind.** sharing only behind `live` brings back the hang of journal/bugs/pool-live-starves-items.md for an unchecked
  server, and a refusal gives this case no verdict.
- **Test.** `checks/open-bugs/tests/pool-passes-slots`, which is expected to fail.
