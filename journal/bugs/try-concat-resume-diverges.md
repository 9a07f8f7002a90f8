# try-concat-resume-diverges

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** `resume` ended as `diverged` although nothing differed.
- **Cause:** A new attempt was news to every reader at once. One that was still replaying the settled data before it
  rolled its own output back there, below what was acknowledged.
- **Fix:** It is news only from where it begins, and a read stops there. Going only by what was settled passed the first test but not
  the case, in which one read took both parts, so that nothing behind it was ever settled.
- **Test:** `a_new_attempt_does_not_take_back_what_a_slow_step_has_yet_to_replay_before_it`
  (crates/sim/tests/stories/resuming.rs),
  and `a_try_that_joins_saved_files_with_a_new_attempts_is_resumed` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** None.
- **The case:** Its program is now refused, since it never reads the `try`'s `ok`. It was rerun with `if ....ok {}` added.
