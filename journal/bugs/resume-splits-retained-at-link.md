# resume-splits-retained-at-link

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A link to a rolling sink's folder is turned during the run. After `resume` the rest goes to the new folder,
  whose playlist names segments that are in the old one, with exit 0.
- **Cause:** Only plain trees recorded where their path had led.
- **Fix:** Rolling sinks use the same record.
- **Test:** `after_resume_the_rest_goes_where_a_link_first_led` (crates/storage/tests/local/rolling.rs).
- **Cost:** Not measured.
