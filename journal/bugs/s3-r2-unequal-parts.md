# s3-r2-unequal-parts

Status: fixed

- **Found by:** a model, testing a mock of Cloudflare R2's documented rule.
- **How it showed:** Results of unequal sizes from a pool, joined by one `write`, failed the run and its `resume` with
  `InvalidPart`.
- **Cause:** Each result was copied as a part of its own size. Parts also grew after each thousand.
- **Fix:** The sink cuts joined results itself, and an object's first 5,000 parts are alike.
- **Test:** `results_that_are_joined_in_one_object_make_parts_of_one_size` (crates/cli/tests/runs/transfers/staging.rs).
- **Cost:** Later parts still grow, so such a store refuses an object of over 5,000 parts, which is 24 GiB or more.
