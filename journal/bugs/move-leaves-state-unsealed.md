# move-leaves-state-unsealed

Status: open
Part: 1
Summary: A failed run moves to replicas, and deploys there. The operator goes back by putting the earlier `queue.db` in its place. The run's old local state still passes for the original, so `submit --resume` runs its `once` command again, with no `--again`.

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A failed run moves to replicas, and deploys there. The operator goes back by putting the earlier `queue.db` in its place. The run's old local state still passes for the original, so `submit --resume` runs its `once` command again, with no `--again`.
- **Promise.** A restored state starts `once` commands only with `--again` (docs/storage.md, RES-5, SVC-14). It holds if the whole folder is put back.
- **Likely cause.** `copy_to_store` in crates/storage/src/copying.rs calls `seal::hand_over`, which seals the copy and leaves the original's seal valid, so two states count as the run's own. `offshoot resume DATA/runs/ID/state` also repeated it, with no restore at all (seen once). 0.3.0 was not tried.
- **Test.** checks/open-bugs/tests/move-leaves-state-unsealed, which is expected to fail.
