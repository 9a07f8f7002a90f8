# short-stalls-lose-deep-engines

Status: fixed

- **Found by** a model, which kept stopping every engine of an idle chain.
- **How it showed.** With `--lease 2s`, stops of 0.3 s lost healthy engines of 8 levels, and none at one level.
- **Cause and fix.** See [a lease's margin at any depth](../lease-depth.md).
- **Tests.** `short_stops_of_every_engine_lose_none_of_16_levels`, and `crates/sim/tests/stories/depth.rs`.
