# s3-stages-outside-destination

Status: fixed

- **Found by:** a model, testing connectors. A model worked on the fix.
- **How it showed:** For `s3://bucket/{folder}/x`, a hand-off staged the bytes at the top of the bucket.
- **Cause:** It staged in as much of the folder as is known before the run.
- **Fix:** Nothing is staged early if a `/` is written after the computed part, or if the folder of a `write_files` is
  computed. For a computed last part, see [s3-stages-above-computed-name](s3-stages-above-computed-name.md).
- **Test:** `nothing_is_staged_above_a_computed_folder` (crates/lang/tests/language/layouts.rs), which shows the old plan
  beside the new.
- **Cost:** Such bodies pass through the sink's engine. Speed not measured.
