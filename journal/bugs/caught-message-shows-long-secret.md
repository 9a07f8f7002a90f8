# caught-message-shows-long-secret

Status: fixed

Found by a model, testing the core.

**How it showed.** The `message` of a `try` showed 60 characters of a 64-character secret that `to_int` had failed on.

**Cause.** It was masked as a log is, which knows only whole secrets. Only the masking of a run's outcome knew the mark of a
quotation that was cut short.

**Fix.** Both are masked by one function. It hides whole secrets first, since one may hold that mark.

**Test.** `a_caught_failure_hides_a_long_secret_that_it_quotes_in_part`, in `crates/cli/tests/runs/contract/caught.rs`.

**Cost.** None known; speed not measured.
