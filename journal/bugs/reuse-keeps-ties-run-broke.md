# reuse-keeps-ties-run-broke

Status: fixed

- **Found by** a model, testing the fix of [cache-hit-unties-files](cache-hit-unties-files.md), which caused it.
- **How it showed.** A cached command saw ties among files that `--reuse` had taken, and none in the run that made them.
- **Cause.** A reused result was marked like a cached one, though its own run's files weren't.
- **Fix.** It is marked only if its times had a gap of a second. That is judged on all of its files and folders, so a reader of
  only some of them can still see other ties, if a long gap lay only among the rest. The key is true of what it sees either way.
- **Test.** `a_reused_commands_ties_are_as_they_were_in_its_own_run`, in `crates/cli/tests/runs/attempts/surroundings.rs`.
- **Cost.** None known. Speed not measured.
