# sh-source-takes-other-file

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** `PATH=dir source name` ran another file, and a helper's `${BASH_SOURCE[1]}` was `/dev/fd/62`.

**Cause.** The fix of sh-source-unseen searched before it set `PATH`, and wrapped files that use `BASH_SOURCE` by replacing
that with a variable.

**Fix.** Both run as they are, and are watched.

**Test.** `attempts::scripts::included_text_sees_what_it_would_in_bash`, in `crates/cli/tests/runs`.

**Cost.** A failed `<(...)` in such a file is ignored, as in bash. Speed not measured.
