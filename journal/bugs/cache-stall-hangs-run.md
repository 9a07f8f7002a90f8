# cache-stall-hangs-run

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** A cache that stopped answering after the lookup held the run for ever.
- **Cause.** Only lookups had a time limit.
- **Fix.** Every read, write and close in the cache goes through `Patience`, which has another thread do it, and gives the cache up after 10 s and a second for each 128 KiB. Trimming no longer holds an errand.
- **Test.** `a_cache_that_stops_answering_after_the_lookup_does_not_hold_the_run` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** A hand-over between threads for each block. A cache that is slower than that isn't used.
