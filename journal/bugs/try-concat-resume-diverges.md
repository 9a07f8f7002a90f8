# try-concat-resume-diverges

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** `resume` ended as `diverged` although nothing differed.
- **Cause:** A new attempt was news to every reader at once. One that was still replaying the settled data before it
  rolled its own output back there, below what was acknowledged.
- **Fix:** It is news only from the end of what was ever settled.
- **Test:** `a_new_attempt_does_not_take_back_what_a_slow_step_has_yet_to_replay_before_it`
  (crates/sim/tests/stories/resuming.rs).
- **Cost:** None.
- **The case:** Its program is now refused, since it never reads the `try`'s `ok`. It was rerun with `if ....ok {}` added.
