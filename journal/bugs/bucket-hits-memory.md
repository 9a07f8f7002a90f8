# bucket-hits-memory

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** With a cache in a bucket, the root holds a block of 4 MiB for each hit that it is playing, outside
its budget.

**Cause.** Each hit read 4 MiB ahead, and each new entry held a part of 8 MiB, outside any budget.

**Fix.** Blocks and parts each come out of a twelfth of `--memory`. A hit that gets no block reads a chunk at a time.

**Test.** `checks/cases/bucket-hits-memory`.

**Cost.** More requests for wide hits. Speed not measured.
