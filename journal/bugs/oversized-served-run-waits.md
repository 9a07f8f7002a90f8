# oversized-served-run-waits

Status: open
Part: 2
Summary: A served run needs more scratch room than the whole disk has. Since the disk is over half full, the run never ends, and keeps its place from a small run behind it.

- **Found by** a model.
- **How it showed.** A served run needs more scratch room than the whole disk has. Since the disk is over half full, the run
  never ends, and keeps its place from a small run behind it.
- **Likely cause.** crates/service/src/room.rs:83. A run is given up only if its end leaves most of the disk free.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** free the place of a run that waits for room, and end one that has failed several times with the same
  room.
- **Test.** `checks/open-bugs/tests/oversized-served-run-waits`, which is expected to fail.
