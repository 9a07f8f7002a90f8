# restored-input-unsettled

Status: fixed

Found by a model, with the simulator (seed 704313118 at size 15).

**How it showed.** After one lost page, a sink on another engine was never acknowledged, and the run hung.

**Cause.** A small input travels whole, with the word that it is settled. When its page was lost it was restored from that
message, without that word.

**Fix.** Both are restored.

**Test.** `a_small_input_that_is_restored_after_a_lost_page_is_still_settled`, in `crates/sim/tests/scarcity.rs`. It has the seed,
which may drift: two written programs didn't show it.

**Cost.** None.
