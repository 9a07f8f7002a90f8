# upgrade-reaps-working-engines

Status: fixed

Found by a model, testing operations.

**How it showed.** 60 s after a service was upgraded, the engines of the old release's runs were killed, and a `once` command was
cut off half-way.

**Cause.** The new orchestrator finds those engines, and denies their run for its version. So the run never counted as back, and
was reaped.

**Fix.** A `hello` that has the right token, and is denied only for its version, starts the time until reaping again.

**Test.** `engines_are_not_reaped_while_their_run_is_denied_for_its_version`, in
`crates/orchestrator/tests/orchestrator/service.rs`.

**Cost.** Such a run can't release its engines at the orchestrator, so those that it has finished with may count against the limits
until a minute after it has gone.
