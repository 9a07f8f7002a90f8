# cancel-in-outage-skips-finally

Status: fixed
Class: C
Group: 10

- **Found by** a model, in 4 of 4 runs, and in 2 of 2 of 0.5.0. The root said "the run was cancelled while its state was out of reach" and "To carry on: offshoot resume",
  and exited with 130. A `--timeout` in the same place does say "`finally` did not finish". A later `offshoot cancel` ran it.
- **Promise.** FAIL-7: `finally` runs after a cancel. `docs/failures.md` excepts only a root that "is killed or replaced".
- **Cause.** `Watch::keep` in `crates/engine/src/root/ownership.rs` stops an unsure root with `Loss::OutOfTouch` as soon as it is cancelled, which is right, since another
  may have the run. `Live::run` in `live.rs` then turns that into a plain `Cancelled`, in two places, and neither looks at `has_finally`.
- **Fix.** The root says that `finally` didn't finish, and gives the command that runs it. It can't run it itself, since another root may have the run.
- **Test.** `checks/cases/cancel-in-outage-skips-finally`.
