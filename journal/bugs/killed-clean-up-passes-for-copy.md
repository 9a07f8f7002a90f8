# killed-clean-up-passes-for-copy

Status: fixed
Class: C
Group: 7

- **Found by** the test of failing system calls, before any release had it: a root was killed at an `rmdir` after its run had saved
  everything, and `resume` refused the state as a copy.
- **Cause.** A success removes the state's data, with the seal, before it writes the outcome. A branch's sinks count as unfinished.
- **Fix.** The journal says that the seal is retired, in the sync that comes before that removal.
- **Test.** `checks/cases/killed-clean-up-passes-for-copy`, which failed before.
