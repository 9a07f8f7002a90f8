# resume-forgets-glob

Status: fixed

Found by a model, testing state.

**How it showed.** A run that writes where its glob could match fails, but after `resume` a glob that has been read is
forgotten, and the same write succeeds.

**Cause.** A local glob was claimed only when its step started, and a finished step never starts again.

**Fix.** Each glob is journalled once, and claimed again by every root. Globs that an earlier release has finished were
never noted, and stay forgotten.

**Test.** `a_glob_that_has_been_read_still_claims_its_paths_after_resume`, in `crates/cli/tests/runs/saving/sources.rs`.

**Cost.** A new journal entry, `Glob`.
