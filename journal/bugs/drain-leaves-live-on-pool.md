# drain-leaves-live-on-pool

Status: open
Class: A
Group: 18
Summary: `drain` exits with 0, but never moves a `live` command with `restart` that runs on a pool.

- **Found by** a model, testing moves of `live` commands.
- **How it showed.** `drain` exits with 0, but never moves a `live` command with `restart` that runs on a pool.
- **Promise.** LIVE-1.
- **Likely cause.** `may_restart` (crates/core/src/placement/pools.rs) goes by `runs_once`, which also holds with `restart`.
- **Test.** `checks/open-bugs/tests/drain-leaves-live-on-pool`, which is expected to fail.
