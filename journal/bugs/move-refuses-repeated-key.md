# move-refuses-repeated-key

Status: open
Class: C
Group: 24
Summary: After a move to replicas, the very same `submit --key` is refused as "another request".

- **Found by** a model.
- **How it showed.** After a move to replicas, the very same `submit --key` is refused as "another request".
- **Likely cause.** crates/cli/src/commands/submit.rs:110-115 drops the default `directory` for replicas, and the stored
  digest covers it (crates/service/src/queue/rows.rs:241).
- **Elsewhere.** none found.
- **Tried.** Nothing yet.
- **A fix to try.** send the default directory marked as such, and leave it out when comparing.
- **Test.** `checks/open-bugs/tests/move-refuses-repeated-key`, which is expected to fail.
