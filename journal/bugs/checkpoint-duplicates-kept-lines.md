# checkpoint-duplicates-kept-lines

Status: fixed

- **Found by:** a model.
- **How it showed:** A kept file is saved as it is when the checkpoint is sent, and not as it was at the rename. Lines that were
  appended seconds later come back, and are saved twice, with exit 0.
- **Cause:** Kept files were hard links, which were read only as they were sent.
- **Fix:** Kept files that are small, or were written lately, are copied when the rename is heard of, the busiest first. The
  others are held open, and checked as they are sent. With no room for a copy, a growing file is saved at its length then. An
  engine that is over half a second late passes the checkpoint over if a kept file has been written since.
- **Test:** `a_kept_file_comes_back_as_it_was_and_gets_no_second_name`,
  `what_has_changed_before_a_late_engine_looks_is_passed_over` (crates/checkpoints/tests/round_trip.rs).
  `a_kept_file_that_is_rewritten_all_the_time_lets_checkpoints_be_saved` (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** Those copies at each checkpoint, in up to a quarter of the scratch disk's spare room. Speed not measured. The
  command doesn't wait, so a line appended between the rename and the copy is still saved, as the manual says.

[The rule for checkpoints](../rule-checkpoints.md) has since replaced that fix and its test.
