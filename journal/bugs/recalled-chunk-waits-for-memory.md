# recalled-chunk-waits-for-memory

Status: fixed

- **Found by** a model, with the simulator.
- **How it showed.** A finished engine kept its place for ever, and the run waited past its deadline (800504289 at size 15).
- **Cause.** It had recalled chunks that its parent had queued to read ahead. That queue moves only while memory is free.
- **Fix.** A recall queues such a chunk again, among those that go straight to the spool.
- **Test.** `a_recalled_chunk_that_was_to_be_read_ahead_does_not_wait_for_memory`, in `crates/sim/tests/scarcity.rs`.
