# replica-status-stays-interrupted

Status: fixed

- **Found by:** a model.
- **How it showed:** A replica's machine is lost just as a run succeeds. The service then has the run as `succeeded`, but its
  status says `interrupted` for good.
- **Cause:** `status` went by the last root's notice alone, which is left after the note of its success.
- **Fix:** It looks for that note before it says `interrupted`.
- **Test:** `the_note_of_a_success_counts_only_if_it_is_the_last_roots` (crates/cli/tests/service/forgotten.rs).
- **Cost:** None.
