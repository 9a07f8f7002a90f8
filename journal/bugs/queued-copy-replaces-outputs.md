# queued-copy-replaces-outputs

Status: fixed
Class: A
Group: 7

- **Found by** a model, every time, also in 0.5.0. With a `once` command, as in the script, a plain `submit --resume` does it, since [nothing is asked](restored-deployment-mixes-attempts.md). Without one it takes the `--again` that is asked for, and the run succeeds.
- **Promise.** B4 and RES-5: "a copied or restored state takes nothing back". `docs/restoring.md` has a run that "was only queued" carried on as a copied state, which by `docs/storage.md` "compares what it makes with what its run has saved there. Other bytes end the run as `diverged`, and the output stays."
- **Cause.** Outputs are known by the state's `run_id`, which `crates/storage/src/store.rs` draws at random when the state is made. A queued run has no state, so its copy draws another. `note_copy` in `crates/cli/src/commands/run.rs` marks it as a copy, but the original's labels are then another run's, and its outputs count as old files.
- **Fix.** A served run's outputs are known by the service's id for it. One that may have begun before counts its time from its submission. A run that 0.5.0 began has no such id.
- **Test.** `checks/cases/queued-copy-replaces-outputs`.
