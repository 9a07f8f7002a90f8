# hole-spins-a-full-lineage

Status: fixed
Class: B
Group: 8

- **Found by** a model, on real processes. It came with [editions](../editions.md), and no release has it.
- **How it showed.** With 1,200 builds at `--memory 64MiB`, a host and two engines were lost as the packs began. In 6 runs the root then went back
  to one build again and again, on a whole core, and the run got no further.
- **Cause.** A full lineage asks for its oldest lost item again, from that item's start. Only a position inside an item counted as wanting it, so it was
  joined as a hole once more, and asked for once more.
- **Fix.** A full lineage wants all its items whole (`execution/each/keeping.rs`). Lost builds that no pack needs are then made again, as in 0.5.0.
- **Test.** `crates/sim/tests/stories/editions/full_lineage.rs`, which spins without the fix. Builds alone never fill a lineage, since their chunks
  come home at half of it. One pack with thousands of chunks does. The real runs can't confirm the fix, since on the commit before it none of 32 spun.
