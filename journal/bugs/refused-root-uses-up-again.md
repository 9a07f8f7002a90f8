# refused-root-uses-up-again

Status: fixed

- **Found by:** a model, testing roots on hosts. No release had it.
- **How it showed:** After `submit --resume ID --again NAME`, a host that couldn't reach the bucket refused the root. The next host's
  root then failed the run, and asked for `--again`.
- **Cause:** The names are forgotten before a root starts, so that no two roots get them.
- **Fix:** They are put back, in the same term, if it is known that the root never started. Silence still uses them up.
- **Test:** `a_host_that_refuses_a_root_does_not_use_up_its_again`.
