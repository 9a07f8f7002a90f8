# cancel-in-outage-skips-finally

Status: open
Class: C
Group: 10
Summary: A run whose root holds still, because its state's bucket is away, gets Ctrl-C or SIGTERM. It ends as `cancelled` without running `finally`, and doesn't say so, so what it had made stays. Run `offshoot cancel` there once the store is back.

- **Found by** a model, in 4 of 4 runs, and in 2 of 2 of 0.5.0. The root said "the run was cancelled while its state was out of reach" and "To carry on: offshoot resume",
  and exited with 130. A `--timeout` in the same place does say "`finally` did not finish". A later `offshoot cancel` ran it.
- **Promise.** FAIL-7: `finally` runs after a cancel. `docs/failures.md` excepts only a root that "is killed or replaced".
- **Cause.** `Watch::keep` in `crates/engine/src/root/ownership.rs` stops an unsure root with `Loss::OutOfTouch` as soon as it is cancelled, which is right, since another
  may have the run. `Live::run` in `live.rs` then turns that into a plain `Cancelled`, in two places, and neither looks at `has_finally`.
- **A fix to try.** Say that `finally` hasn't run, and give the `offshoot cancel` that runs it. Or wait for the store for up to `--finally-timeout`, unless a second signal comes.
- **Test.** `checks/open-bugs/tests/cancel-in-outage-skips-finally`, which is expected to fail.
