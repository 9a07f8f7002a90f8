# kept-files-use-up-descriptors

Status: fixed

Found by a model, before any release had it.

**How it showed.** A run that took 20 KB from each of 200 large `keep` files stood still under `ulimit -n 128`. 0.2.0 took 3 s.

**Cause.** Any bytes of such a file keep it open, so that the spool needn't copy them. Only the spool limited how many were open,
and how large they were. Bytes that stayed in memory never met that limit.

**Fix.** The limits apply where a file is first held, and follow the process's limit on open files.

**Test.** `small_parts_of_many_large_kept_files_hold_few_descriptors` in `crates/cli/tests/runs/limits/system.rs`.
