# woken-machine-deploys-out-of-order

Status: open
Part: 1
Summary: The machine of a deployment is paused, and a newer run of its group supersedes it and deploys. When the machine wakes, the old command acts before its guard stops it.

- **Found by** a model.
- **How it showed.** The machine of a deployment is paused, and a newer run of its group supersedes it and deploys. When the
  machine wakes, the old command acts before its guard stops it.
- **Likely cause.** crates/commands/src/guard/server.rs. The guard must be scheduled before it can stop anything.
- **Elsewhere.** any command whose work was redone during its machine's pause.
- **Tried.** Nothing yet.
- **A fix to try.** on the woken machine no fix is possible. The group could wait until the old host has answered or an
  operator has given it up, or commands could get a rising number with which their target fences them.
- **Test.** `checks/open-bugs/tests/woken-machine-deploys-out-of-order`, which is expected to fail.
