# checkpoint-rotation-repeats-output

Status: fixed

- **Found by:** a model.
- **How it showed:** `mv ckpt/latest ckpt/previous` counts as a new checkpoint, with all that has been printed since. After a
  loss, the old step comes back with the later step's output, which is then saved twice, with exit 0.
- **Cause:** Any rename to a match was a new checkpoint, even that of another match.
- **Fix:** The engine follows each match from name to name. After a second name the matches are saved again, with the output and
  the kept files of the newest one's first rename. If the system drops some reports, it lists the matches and listens on.
- **Test:** `a_second_name_keeps_the_first_place_in_the_output`, `a_checkpoint_comes_back_under_its_second_name`
  (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** Removals from the matches' folders are reported to the engine too.

[The rule for checkpoints](../rule-checkpoints.md) has since replaced that fix and its test.
