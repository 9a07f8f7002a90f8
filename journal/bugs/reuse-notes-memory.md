# reuse-notes-memory

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** `--reuse` holds all of the earlier run's notes in memory, at over twice their size and whatever
--memory is. After 40,000 commands, that takes the root past the limit which the earlier run kept to.

**Cause.** All notes were held in two levels of hash maps.

**Fix.** A sorted index has 56 bytes for each result, and a note is read when it is wanted.

**Test.** `checks/cases/reuse-notes-memory`.

**Cost.** One read for each result that is taken. Speed not measured.
