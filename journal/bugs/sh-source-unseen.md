# sh-source-unseen

Status: fixed

**Found by** a model, testing commands.

**How it showed.** Text that is run by `VAR=x . lib`, `\. lib`, `command . lib` or a `trap` is neither wrapped nor watched:
a true condition is false, and a failed `<(...)` passes, with exit 0.

**Cause.** The scanner looked only at a command's first raw word.

**Fix.** It passes assignments, redirections, `command` and `builtin`, and removes quotes. A `trap`'s text is wrapped as
`eval`'s is: only watching it would have left a failed `<(...)` unseen. So is `source <(...)`. The manual lists what is still not wrapped, where a failed `<(...)` is ignored
as in bash.

**Test.** `attempts::scripts::included_text_is_strict_however_it_is_included`, in `crates/cli/tests/runs`.

**Cost.** A helper process for more kinds of text. Speed not measured.
