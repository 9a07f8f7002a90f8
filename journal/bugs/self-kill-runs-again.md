# self-kill-runs-again

Status: open
Part: 1
Summary: A command that kills itself with SIGKILL, other than through GNU `timeout`, is taken for lost and runs again.

- **Found by** a model, as what remains of [own-timeout-kill-runs-again](own-timeout-kill-runs-again.md).
- **How it showed.** A command that kills itself with SIGKILL, other than through GNU `timeout`, is taken for lost and runs again.
- **Cause.** The system doesn't say who sent a SIGKILL.
- **Tried.** Taking it for a status was [outside-kill-is-a-result](outside-kill-is-a-result.md).
- **Test.** `checks/open-bugs/tests/self-kill-runs-again`, which is expected to fail.
- **Cost.** None.
