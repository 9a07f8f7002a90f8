# wait-says-nothing-ran

Status: fixed

- **Found by:** a model, testing by following up leads. A model worked on the fix.
- **How it showed:** `submit --wait` exited with 2 for a run that had deployed, when its token was withdrawn.
- **Cause:** Every refusal became `invalid`, even after the run was accepted.
- **Fix:** Any error while following is a failure that names the run.
- **Test:** `a_follower_whose_token_is_withdrawn_never_says_that_nothing_ran` (crates/cli/tests/service/repeats.rs).
- **Cost:** None; speed not measured.
