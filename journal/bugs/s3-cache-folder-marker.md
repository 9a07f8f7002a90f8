# s3-cache-folder-marker

Status: fixed

Found by a model, testing connectors.

**How it showed.** A folder marker in an `s3://` cache aborted the root of every run that added to the cache.

**Cause.** The library drops the marker's `/`, so its key was shorter than the prefix that was sliced off.

**Fix.** Keys without the prefix are passed over.

**Test.** `a_cache_may_have_the_marker_of_its_folder`, in `crates/cli/tests/runs/transfers/objects.rs`.

**Cost.** None.
