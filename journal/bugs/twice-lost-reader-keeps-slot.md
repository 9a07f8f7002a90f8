# twice-lost-reader-keeps-slot

Status: fixed
Class: B
Group: 18

- **Found by** a model, in 2 of about 320 random runs with packs that print while they read: one pool had one slot, and the other had two slots on one engine.
  Under a dozen losses, 2 of 186 more runs hung alike on a pool of two engines. The script showed it in every try, and never on 0.5.0 or 170afbc9. With silent packs and the default lease, its run took 43 s against their 10 s. One loss, a pool of
  three engines, and packs that take `files` each passed.
- **How it shows.** `status` has a pack in the slot, waiting for an input, while its build "waits for an engine: its pool has no free slot".
  It looks like `reader-of-lost-files-keeps-slot`, but here the pack gave way at the first loss, and the reader is in a later `each`.
- **Promise.** LOSS-2: "After a loss, readers that wait for input give their slots to the items that remake it". Also B11 and CORE-3.
- **Cause.** From the events and by reading. `may_give_way` in `crates/core/src/placement/admission.rs` lets a reader give way only once, since `has_given_way` is never cleared.
  The second loss takes builds that had just been made again. With editions these stay as holes until a pack wants them (`execution/each/transcript.rs`), so the pack gets the slot
  first, and only then has its builds made again. It may not give way now. That leaves `relieve_still_pools`, and the pack's output keeps `stands_still` false.
- **Fix.** That of [reader-of-lost-files-keeps-slot](reader-of-lost-files-keeps-slot.md), which had the same cause.
- **Test.** `crates/sim/tests/stories/named_pools/losses.rs`.
