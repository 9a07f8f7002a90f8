# drain-leaves-live-on-pool

Status: fixed
Class: A
Group: 18

- **Found by** a model, testing moves of `live` commands.
- **How it showed.** `drain` exits with 0, but never moves a `live` command with `restart` that runs on a pool.
- **Promise.** LIVE-1.
- **Likely cause.** `may_restart` (crates/core/src/placement/pools.rs) goes by `runs_once`, which also holds with `restart`.
- **Fix.** A pool's item with `once` or `live` commands moves as any hand-off does, when the root says that none which must stay is running. `drain` fails if a `live` one stays.
- **Test.** `crates/sim/tests/stories/moving/pools.rs`, and `a_drain_fails_if_a_live_command_stays` in `crates/cli/tests/runs/faults/moving.rs`.
