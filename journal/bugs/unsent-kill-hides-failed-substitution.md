# unsent-kill-hides-failed-substitution

Status: fixed

- **Found by:** a model, testing the fix of killed-server-substitution-fails.
- **How it showed:** `read x < <(check); [ $x = ok ] || kill $!` succeeded although `check` failed later.
- **Cause:** Any mention of `kill` with its `$!` stopped the wait: in a branch, in a comment, with `-0`, or of a reused variable.
- **Fix:** Only a `kill` that ends it and that the same list of commands is sure to reach counts, or one in the last `EXIT` trap.
- **Test:** `a_substitution_that_may_escape_its_kill_is_waited_for` (crates/commands/src/script/tests.rs).
- **Cost:** [indirectly-killed-server-fails](indirectly-killed-server-fails.md).

[The rule for scripts](../rule-scripts.md) has since replaced that fix and its test.
