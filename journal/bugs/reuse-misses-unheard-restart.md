# reuse-misses-unheard-restart

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** An install has finished, and its engine is lost. It starts again on an engine that is cut off just
then, and the run is cancelled. `--reuse` takes the first result, and succeeds with the install half done.

**Cause.** Only word of a new start took a result back, and a command doesn't wait for that word to arrive.

**Fix.** The results that were made in a subgraph are taken back when its engine is lost, or it is given to another.

**Test.** `notes::tests::no_result_stands_from_before_an_engine_went_unheard`, in `crates/cache`.

**Cost.** `--reuse` runs those again even if they were settled.
