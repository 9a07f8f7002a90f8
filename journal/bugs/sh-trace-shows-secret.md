# sh-trace-shows-secret

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** Under `set -x`, the whole of a sourced text was logged, quoted so often that a secret in it wasn't
recognised.

**Cause.** The wrapped text was a word of an `eval`.

**Fix.** It is in an array, and reaches `source` by a redirection, which isn't traced.

**Test.** `attempts::scripts::sourced_text_is_not_traced_or_exported`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
