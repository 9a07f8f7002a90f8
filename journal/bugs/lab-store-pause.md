# lab-store-pause

Status: open
Class: B
Group: 10
Summary: A store that is silent for three quarters of a lease can stop a run's commands, as a longer outage does. A `once` command that isn't frozen, or is about to be thawed, is then lost.

- **Found by** a model, with `checks/history lab --seed 418300000` (journal/promise-check.md). A pause of 1.88 s stopped a root with a lease of 2 s.
- **Mended.** No such pause stops a root now, or costs an attempt: see [the rule](../rule-holding-still.md). A `once` command on an engine came through four pauses of 8 s, 5 s apart, with a lease of 6 s.
- **What is left.** Commands must stop a lease after the last answer, which may be a quarter of one before the pause. In the test, the next pause comes
  before the frozen command has been thawed. It is then lost, probably as in [thaw-window-loses-attempt](thaw-window-loses-attempt.md). The lab wasn't run again.
- **Tried.** On paper, more asks. To bear 0.9 leases takes three times as many, and no number bears a whole one.
- **Test.** `checks/open-bugs/tests/lab-store-pause`.
