# local-run-fills-cache-for-gpu-hosts

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A local run grants any `tags` and `gpus`, and caches its result under those needs. A run on a fleet
that has such hosts takes that result. So GPU tests that were skipped on a laptop count as passed on the GPU, where they
fail.

**Cause.** The key had the `tags` and `gpus` that were asked for, but not whether any host had them.

**Fix.** It has that too, and so do the notes for `--reuse`.

**Test.** `checks/cases/local-run-fills-cache-for-gpu-hosts` and `key::tests` in `crates/cache`.

**Cost.** Local runs and a fleet's no longer share those results.
