# reuse-keeps-ties-run-broke

Status: fixed

- **Found by** a model, testing the fix of [cache-hit-unties-files](cache-hit-unties-files.md), which caused it.
- **How it showed.** A cached command saw ties among files that `--reuse` had taken, and none in the run that made them.
- **Cause.** A reused result was marked like a cached one, though its own run's files weren't.
- **Fix.** Each reused file carries the time that it had in its own run, and `Burst` goes by that. The first fix judged the gaps among all
  of the result's files, which was wrong for a reader of only some.
- **Test.** `a_reused_commands_ties_are_as_they_were_in_its_own_run` and
  `the_ties_among_some_of_a_reused_commands_files_are_as_they_were_in_its_own_run`, in `crates/cli/tests/runs/attempts/surroundings.rs`.
- **Cost.** 8 bytes in the header of each reused file. Older headers read as before. Speed not measured.
