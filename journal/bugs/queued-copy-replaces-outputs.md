# queued-copy-replaces-outputs

Status: open
Class: A
Group: 7
Summary: A run that was still queued in a service's backup doesn't know the outputs that it saved afterwards. Resumed after the restore, it replaces them with a new attempt's, and doesn't end as `diverged`. So a saved build is no longer the one that was deployed.

- **Found by** a model, every time, also in 0.5.0. With a `once` command, as in the script, a plain `submit --resume` does it, since [nothing is asked](restored-deployment-mixes-attempts.md). Without one it takes the `--again` that is asked for, and the run succeeds.
- **Promise.** B4 and RES-5: "a copied or restored state takes nothing back". `docs/restoring.md` has a run that "was only queued" carried on as a copied state, which by `docs/storage.md` "compares what it makes with what its run has saved there. Other bytes end the run as `diverged`, and the output stays."
- **Cause.** Outputs are known by the state's `run_id`, which `crates/storage/src/store.rs` draws at random when the state is made. A queued run has no state, so its copy draws another. `note_copy` in `crates/cli/src/commands/run.rs` marks it as a copy, but the original's labels are then another run's, and its outputs count as old files.
- **A fix to try.** Derive a served run's `run_id` from the service's id for it, as its step ids are. A disk without labels also needs the time of submission in place of the state's birth.
- **Test.** `checks/open-bugs/tests/queued-copy-replaces-outputs`, which is expected to fail.
