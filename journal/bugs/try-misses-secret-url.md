# try-misses-secret-url

Status: fixed

- **Found by:** a model, testing connectors. A model worked on the fix.
- **How it showed:** `try { read_secret_url(url) }` gave a true `ok` for a 404, and the run then failed.
- **Cause:** It was declared never to fail, and had no step that looks first.
- **Fix:** It has one, like `read`. A stored run's `try` keeps its steps.
- **Test:** `try_catches_a_secret_url_that_is_missing` (crates/cli/tests/runs/meanings/sources.rs).
- **Cost:** One more request inside a `try`.
