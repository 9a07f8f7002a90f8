# logs-wrong-after-take-over

Status: fixed
Class: A
Group: 12

- **Found by** a model. A paused root woke, and added to the log or `stderr` of a run that another replica had ended.
- **Cause.** A series was closed to a root only where a later root happened to have written.
- **Fix.** Whoever ends a run puts a later author's segment in each series that a root could still add to. The excuse in `checks/replicas` is gone but for `stdout`. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/logs-wrong-after-take-over`, which no longer showed it before the fix, and the seeded `closing` in the service's tests.
