# cache-folders-root-memory

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** Many engines that lack their `cache_folders`, as fresh pods do, fetch them through the root at once.
The root reads and queues every blob that is asked for, and passes --memory.

**Cause.** The root answered every question at once, and engines sent blobs unasked.

**Fix.** Eight blobs may be on their way at a time. An engine asks for a turn before it sends one.

**Test.** `checks/cases/cache-folders-root-memory`.

**Cost.** A round trip for each blob that is sent through the root. Speed not measured.
