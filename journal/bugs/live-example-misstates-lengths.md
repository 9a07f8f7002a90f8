# live-example-misstates-lengths

Status: fixed

- **Found by:** a model.
- **How it showed:** If a feed's picture stops while its sound goes on, examples/live.flow cuts no more segments, and then lists
  one of 9 s as 2 s.
- **Cause:** The ingest cuts only at key frames, and a picture that has ended has none.
- **Fix:** It measures each segment, and cuts one that isn't of 2 s anew, with its last picture repeated.
- **Test:** `every_segment_has_two_seconds_although_the_picture_ends_first` (crates/cli/tests/runs/examples/live.rs).
- **Cost:** One call of `ffprobe` for each segment.
