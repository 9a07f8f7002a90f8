# earlier-step-excuses-keep

Status: fixed

- **Found by** a model, as what remains of [earlier-step-drops-later-files](earlier-step-drops-later-files.md).
- **How it showed.** In `steps` with `check: false`, once any step has given a status but 0, a glob of `keep` may match nothing
  although the step that should make it gave 0.
- **Cause.** A program doesn't say which step is to make which file, so any step's status excused all of them.
- **Fix.** As in a script, the last status decides. A 0 from a step with a `when` is left out of that, since such a step is there
  to follow a failure.
- **Test.** `only_a_failure_of_the_last_step_without_a_when_excuses_a_missing_file`, in `crates/commands`.
- **Cost.** An unchecked command whose build fails before a step that tidies up now fails, and says to give that step `when:
  "always"`.
