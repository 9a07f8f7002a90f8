# stdout-repeats-after-other-line

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** If another program added a line to the file between a kill and `resume >> FILE`, up to 2 MiB were
  printed twice.
- **Cause:** A comparison that ran into that line threw away all that had matched.
- **Fix:** What matched counts, as far as the file's label says that the run had got. Inside the last write it counts in
  whole pages, since the other line may match by chance.
- **Test:** `a_line_that_is_added_after_a_kill_repeats_nothing` (crates/cli/tests/runs/saving/printing.rs).
- **Cost:** None. Speed not measured.
