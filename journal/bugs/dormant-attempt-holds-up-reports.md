# dormant-attempt-holds-up-reports

Status: fixed
Class: B
Group: 12

- **Found by** a model. In 4 of 73 runs with faults, commands with `reports` on a woken engine exited and then stood still for two minutes.
- **Cause.** An engine has one turn to send files. A dormant attempt kept it while it waited for a root's confirmation.
- **Fix.** It gives the turn up when it is frozen, and asks again when it thaws. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/dormant-attempt-holds-up-reports`.
