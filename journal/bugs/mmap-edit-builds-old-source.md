# mmap-edit-builds-old-source

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A program keeps a source mapped into memory, as a database does, and edits it between two runs. The
second run's command gets the first run's content.

**Cause.** The index trusted the stamp of a file that a writer still had. A write is dated as it begins, and one to a
dirty mapped page not at all.

**Fix.** A hash is remembered only if a read lease, taken between the stamp and the reading, shows that nothing has the
file open for writing. The indexes of 0.3.0 are retired.

**Test.** `checks/cases/mmap-edit-builds-old-source`.

**Cost.** Five more system calls for each chunk that is hashed. A root that isn't root hashes other users' files in
every run. Speed not measured.
