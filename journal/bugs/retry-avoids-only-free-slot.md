# retry-avoids-only-free-slot

Status: fixed
Class: B
Group: 18

- **Found by** a model, with no lost engine: 8 builds at `width: 1` and 6 packs on `pool(size: 3)`. It showed in every try, also on 0.5.0.
  With silent packs each retry cost 14 s at the default lease. That is so if they take their input by `stdin`, `pipes` or `mounted`. Plain `files` no longer
  show it, except under `--reuse`: 31 s against 4 s, with two retries. With packs that print a line every half second, the retry never started.
- **Promise.** B11, that a hand-off doesn't stall. command-options.md says that the first retry "comes after half a second".
- **Cause.** `serve_early_users` in `crates/core/src/placement/admission.rs` lets readers have all slots but the claimed ones, so that their makers can run. The build fails in
  that slot. `Pool::avoided_by` in `placement/pools.rs` then rules its engine out because the pool has other members, although all their slots are held by readers that wait for this
  build. `free_slot_for_remaking` doesn't help, since a slot is free. Only `relieve_still_pools` ends it, and a reader's output keeps `stands_still` false.
- **Fix.** A retry takes the free slot of the engine where it failed if only early readers and endless steps hold the others.
- **Test.** `a_retry_returns_to_its_engine_if_its_readers_have_the_others`, in `crates/sim/tests/stories/named_pools/slots.rs`.
