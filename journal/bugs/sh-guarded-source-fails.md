# sh-guarded-source-fails

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** `source <(tool) || true` ended the step when the tool failed. So did `read x < <(tool) || true`, as in
  the last release.
- **Cause.** Bash turns `-e` off for the words of a command whose status is tested, but not for its redirections, and the
  wrapper goes by `-e`. The pipe of such a `source` had become a redirection.
- **Fix.** A substitution that a redirection names isn't wrapped if the text shows that it is tested: before `||` or `&&`,
  after `!`, or in a condition. One in a function that is called in a condition still fails the step.
  [sh-and-hides-substitution](sh-and-hides-substitution.md) narrowed that.
- **Test.** `attempts::scripts::a_script_may_handle_the_failure_of_what_it_sources_or_redirects`, in
  `crates/cli/tests/runs`.
- **Cost.** None.
