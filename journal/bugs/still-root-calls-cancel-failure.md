# still-root-calls-cancel-failure

Status: fixed
Class: C
Group: 10

- **Found by** a model. A run with `stdin()` that was cancelled while it [held still](../rule-holding-still.md) ended as `failed`, with exit 1.
- **Cause.** Only a root that could resume itself looked at why it had stopped.
- **Fix.** Any plain run then ends as `cancelled`.
- **Test.** `a_root_that_could_not_resume_itself_also_ends_as_cancelled_when_it_holds_still`.
