# try-many-one-time-urls-used-up

Status: fixed

- **Found by:** a model, testing plain use.
- **How it showed:** An `each` that read 100 or 200 one-time URLs at once, each in a `try`, failed with 410.
- **Cause:** Only 64 answers were kept for their reads, whatever the memory, and all looks come before the first read starts.
- **Fix:** An engine keeps one for each MiB of its memory, so 256 by default. A still wider `each` is
  [try-widest-one-time-urls-used-up](try-widest-one-time-urls-used-up.md).
- **Test:** `nor_does_a_wide_each_of_tries_use_up_its_urls` (crates/cli/tests/runs/transfers/urls.rs).
- **Cost:** That many open connections whose reads may never come.
