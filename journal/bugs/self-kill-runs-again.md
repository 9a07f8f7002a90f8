# self-kill-runs-again

Status: limit

- **Found by** a model, as what remains of [own-timeout-kill-runs-again](own-timeout-kill-runs-again.md).
- **How it showed.** A command that kills itself with SIGKILL, other than through GNU `timeout`, is taken for lost and runs again.
- **Cause.** The system doesn't say who sent a SIGKILL.
- **Tried.** Taking it for a status was [outside-kill-is-a-result](outside-kill-is-a-result.md).
- **Why it stays.** SIGKILL names no sender, and running again is allowed.
- **Offered.** `once`, which forbids it.
