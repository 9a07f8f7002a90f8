# move-of-restored-queue-repeats-once

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A run that is queued in a restored data folder starts its `once` command only with `--again`. If that
  folder is moved to replicas, the command runs a second time unasked.
- **Likely cause.** crates/service/src/queue/starting.rs:59 heeds the copied folder and the queue's seal only if the run has
  no term in a store, and moving.rs:128 gives each run one. The move hands on the seal of a begun run
  (storage/src/seal.rs:120), but not that of a queued one.
- **Elsewhere.** none found.
- **Tried.** Nothing yet.
- **A fix to try.** decide `may_have_begun` during the move, and keep it in the row.
- **Test.** `checks/open-bugs/tests/move-of-restored-queue-repeats-once`, which is expected to fail.
