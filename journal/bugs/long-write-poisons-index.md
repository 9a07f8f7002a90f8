# long-write-poisons-index

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A run scans a source while one long write() into it is under way. Later runs, started when all is
quiet, get the old content with exit 0.

**Cause.** The index trusted the stamp of a file that a writer still had. A write is dated as it begins, and one to a
dirty mapped page not at all.

**Fix.** A hash is remembered only if a read lease, taken between the stamp and the reading, shows that nothing has the
file open for writing. The indexes of 0.3.0 are retired.

**Test.** `checks/cases/long-write-poisons-index`.

**Cost.** Five more system calls for each chunk that is hashed. A root that isn't root hashes other users' files in
every run. Speed not measured.
