# checkpoint-drops-own-names

Status: fixed

- **Found by:** a model.
- **How it showed:** A folder checkpoint comes back without its files that have names like Offshoot's own. The log says that the
  command carries on from it, and the run saves a short result with exit 0.
- **Cause:** A checkpoint was walked with a glob that hides Offshoot's own names.
- **Fix:** It is walked with `Glob::everything`.
- **Test:** `a_kept_file_comes_back_as_it_was_and_gets_no_second_name` (crates/checkpoints/tests/round_trip.rs).
- **Cost:** None.
