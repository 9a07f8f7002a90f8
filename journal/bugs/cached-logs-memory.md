# cached-logs-memory

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** The root holds up to 1 MiB of log for each cached command that is running or being played back,
outside its budget.

**Cause.** The root held each log's tail in memory, and an entry's summary had its logs whole.

**Fix.** Beyond 2 KiB a tail is a ring on the scratch disk, and an entry has its logs as chunks that are read one at a
time.

**Test.** `checks/cases/cached-logs-memory` and `tail::tests` in `crates/cache`.

**Cost.** A write to the scratch disk for each piece of a cached command's log. Speed not measured.
