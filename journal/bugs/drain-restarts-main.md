# drain-restarts-main

Status: fixed

Found by a model, checking a record against the promises.

**How it showed.** A drain, a lost engine or a resume started all of `main` again, and so cut off an unrelated `once` command,
if a handed-off `each` had an acknowledged sink and a reader further back.

**Cause, fix, test and cost.** Those of [resume-restarts-main-for-recut](resume-restarts-main-for-recut.md), with whose fix its case
passes.
