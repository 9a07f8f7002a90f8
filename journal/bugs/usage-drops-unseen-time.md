# usage-drops-unseen-time

Status: open
Class: A
Group: 12
Summary: Engine time after a root's death, or under a `resume` by hand, is counted by nobody: 95 s against the orchestrator's 115.

- **Found by** a model, on 0.5.0.
- **More** is in [rule-page](../rule-page.md).
- **Test.** `checks/open-bugs/tests/usage-drops-unseen-time`, which is expected to fail. It covers a `resume` by hand.
- **Not tried.** A root that is started by hand has no outbox, so its events reach no series, and no run is due a tally when it ends. After a root's death only the
  orchestrator knows how long its engines stayed. Both point to taking usage from the orchestrator's count.
