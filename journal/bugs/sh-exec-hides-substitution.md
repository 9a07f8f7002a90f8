# sh-exec-hides-substitution

Status: fixed

**Found by** a model, testing others' leads.

**How it showed.** After `exec`, a failure in `<(...)` is dropped if the program ends with another accepted status than 0,
so its cut-off input counts as whole.

**Cause.** The substitution's note was used only after status 0.

**Fix.** It is used after any accepted status.

**Test.** `attempts::scripts::a_failed_substitution_counts_after_exec_whatever_status_follows`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
