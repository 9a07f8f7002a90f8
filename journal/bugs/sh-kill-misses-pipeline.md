# sh-kill-misses-pipeline

Status: fixed

**Found by** a model, testing commands.

**How it showed.** `kill %1` or `kill $(jobs -p)` hits the wrapper of a background pipeline's stage, not its program: a
cut-off file is saved with exit 0, or the step hangs.

**Cause.** A job's processes were the wrappers, which pass no signal on.

**Fix.** The stages of a pipeline that ends in `&` aren't wrapped if the script may signal them: if that same text has `kill %`, `pkill -P`, or `kill` and `jobs`. A job that one text starts and another
signals is still missed. Passing signals on was rejected, since SIGKILL and SIGSTOP can't be.

**Test.** Cases in `script::tests::all_else_is_as_in_plain_bash`, in `crates/commands`.

**Cost.** In such a script, `wait` for a job that lost a reader gives 141, as in bash. Speed not measured.

Since [the rule for scripts](../rule-scripts.md), the compiler refuses such a script.
