# storm-on-pool-memory

Status: fixed

Found by a model, testing stress.

**How it showed.** Items that waited for a pool took about 1 MiB each: 2.7 GB at 3,000.

**Cause.** Streams count a job's output only once it is there, and every item's source was given a whole chunk of room
before the first came back.

**Fix.** The room of jobs under way is added up, and each new one gets a quarter of what is left of a quarter of the
buffer, or the least window. It isn't charged as working memory, since a source's job may take for ever and others would
wait for it.

**Test.** `the_sources_of_items_that_wait_for_a_pool_share_the_buffer`, in `crates/cli/tests/runs/transfers/memory.rs`.
`checks/memory --storms` makes such programs too.

**Cost.** Hundreds of sources at once take smaller steps. Speed not measured.
