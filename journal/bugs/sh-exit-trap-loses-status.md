# sh-exit-trap-loses-status

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** With `trap 'rc=$?; ...; exit $rc' EXIT`, a failed script exited with 0 if the trap's text couldn't be
wrapped.

**Cause.** The fix of sh-source-unseen put the watch before such text, which left `$?` as 0.

**Fix.** The watch puts `$?` back.

**Test.** `attempts::scripts::a_trap_that_cannot_be_wrapped_still_sees_the_status`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
