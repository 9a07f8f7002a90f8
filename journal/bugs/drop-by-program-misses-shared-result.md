# drop-by-program-misses-shared-result

Status: fixed
Class: A
Group: 15

- **Found by** a model, as a tester.
- **How it showed.** Two programs shared a cached result. `cache drop --program`, `--project` or `--step` for the second left it, and that
  one's next run still got it.
- **Cause.** An entry had one label, its writer's, and a hit recorded nothing.
- **Fix.** A hit under another label first leaves a note beside the entry, which is listed under each and goes only with it. The note has the
  entry's scope, so dropping a pull request's scope leaves main's entries. If the note can't be written, the look-up misses and says why.
- **Cost.** Such a hit takes one more read, and the first takes a write. A reader that may not write hits only under the project, program
  and step that made or have had the result.
- **Test.** `a_result_is_listed_and_dropped_under_each_step_that_has_had_it`, in `crates/cli/tests/runs/contract/cache_warmth.rs`.
