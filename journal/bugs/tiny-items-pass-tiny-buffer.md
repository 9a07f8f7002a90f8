# tiny-items-pass-tiny-buffer

Status: open
Class: B
Group: 9
Summary: In the simulator, with a buffer of 64 bytes and a spool of at most 400, thousands of 5-byte items can take an engine past its memory bound.

- **Found by** a model, with the story `remade_output_goes_on_when_a_stretch_ends_with_a_short_batch_to_another_engine` changed to `prelude=20000` and
  `chunks(5)`: "6985 bytes, over 64 + 13 connections * 486" with a spool of 100. It passes with a spool of 800, or a buffer of 16 KiB.
- **Cause.** Not traced. The checker's bound may be what is wrong.
- **Tried.** That story passed all 12 tellings once [items were bounded by their bytes](../kept-for-each-item.md). It wasn't run just before, so what changed isn't known. The checker counts no connection for an item whose body has no step, as here, though each has streams of its own.
