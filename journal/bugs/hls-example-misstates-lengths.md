# hls-example-misstates-lengths

Status: fixed

- **Found by:** a model, testing the examples.
- **How it showed:** examples/hls.flow lists 2 s of a 12 s screen recording whose picture stands still, and 4 s of one whose
  picture ends before its sound. It exits with 0.
- **Cause:** The lengths in ffmpeg's segment list end at each segment's last picture.
- **Fix:** A segment is listed as lasting until the next begins, and the last one until its sound ends.
- **Test:** `checks/cases/hls-example-misstates-lengths`.
- **Cost:** One call of `ffprobe` for each segment.
