# skipped-append-leaves-file

Status: fixed

- **Found by:** a model, testing the core.
- **How it showed:** After a killed root, an `append` whose input then failed in a `try` left an empty file, with exit 0.
- **Cause:** Only the dead root's memory knew that the sink had made the file and its folders.
- **Fix:** That is journalled, and a later root removes them.
- **Test:** `an_append_that_is_skipped_after_a_resume_leaves_nothing` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** A journal entry for each `append`. Speed not measured.
