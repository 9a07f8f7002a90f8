# s3-stages-above-computed-name

Status: fixed

- **Found by:** a model, as what remained after the fix of [s3-stages-outside-destination](s3-stages-outside-destination.md).
- **How it showed:** For `write("s3://bucket/{name}")` with the name `private/x`, a hand-off staged the bytes at the top of the bucket.
- **Cause:** Only a `/` that the program's text had after the computed part kept it from staging early.
- **Fix:** A hand-off stages early only for a sink whose whole path follows from literals and the run's arguments. Stored runs
  of earlier releases keep their steps.
- **Test:** `nothing_lies_above_the_folder_of_a_computed_name` (crates/cli/tests/runs/transfers/rights.rs).
- **Cost:** Bodies for a computed name pass through the sink's engine, unless the sink is inside the hand-off. Speed not measured.
