# short-listing-overlaps-attempts

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** With `--backend command`, a listing that leaves a cut-off machine out is taken as proof that it has
  ended. Its command starts again at once, with no wait for the lease or for `stop`, so two attempts write at the same time.
- **Likely cause.** crates/orchestrator/src/backend/remote.rs:39 and :109 report `exited`, which means "has surely ended",
  after one listing and before `stop` has succeeded.
- **Elsewhere.** One short listing destroys healthy machines with their `once` commands. A machine that takes over three
  periods to appear is always stopped, and the manual doesn't give that limit (command.rs, `LISTING_LAG_PERIODS`; read).
- **Tried.** Nothing yet.
- **A fix to try.** Report `exited` only once `stop` has succeeded, and `Unaccounted` until then.
- **Mind.** `stop` never succeeds here, so the next attempt must start once the lease has run out. On Kubernetes an accepted
  deletion doesn't mean that the pod has stopped, so there it is never `exited`.
- **Test.** `checks/open-bugs/tests/short-listing-overlaps-attempts`, which is expected to fail.
