# drains-end-as-diverged

Status: fixed

Found by a model, checking a record against the promises.

**How it showed.** Four drains of the program of [drain-restarts-main](drain-restarts-main.md) ended a sound run as `diverged`.

**Cause, fix, test and cost.** Those of [resume-restarts-main-for-recut](resume-restarts-main-for-recut.md), with whose fix its case
passes.
