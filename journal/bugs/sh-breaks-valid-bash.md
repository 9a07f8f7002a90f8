# sh-breaks-valid-bash

Status: fixed

**Found by** a model, testing commands.

**How it showed.** The rewriting of `sh` makes valid scripts fail: `a | time b | c`, `eval "$(...)"` whose command ends with
1, and a RETURN trap after `source <(...)`.

**Cause.** The scanner took `time` after a `|` for the keyword and didn't know `{fd}<`. The words of `eval` were put in an
assignment, which takes the status of a `$(...)`. `source <(...)` was only watched, which turns on `set -T`.

**Fix.** The scanner reads whole pipelines, and knows those forms and `|&`. The words go to `declare`. `source <(...)` is
wrapped. Text that is still only watched still turns on `set -T`, which the manual says.

**Test.** Cases in `script::tests::all_else_is_as_in_plain_bash`, in `crates/commands`. Also
`attempts::scripts::included_text_sees_what_it_would_in_bash`.

**Cost.** None known. Speed not measured.
