# mounted-no-etag-stale-hit

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A store gives no ETags. An object that a cached command has as `mounted` is replaced by another of
the same size, and the next run gets the result for the old one.

**Cause.** The key had the locator, which was then only the URL and the size.

**Fix.** An attempt that is given such an object leaves no result for the cache or `--reuse`. Both now go by the store's
endpoint too.

**Test.** `checks/cases/mounted-no-etag-stale-hit`.

**Cost.** Such a command runs every time.
