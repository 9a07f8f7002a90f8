# hls-example-ignores-rotation-and-trim

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** examples/hls.flow publishes a phone's upright video on its side, and publishes footage that was trimmed
  off, with exit 0. Run it from the project's root.
- **Cause.** The example cut by copying packets into NUT files. Such a segment lacks the frames that an open GOP refers to,
  the display matrix and the edit list.
- **Fix.** The cutter probes the packets, and encodes the picture without loss if any of those is there. Each encoder fails
  if it gives fewer frames than its segment has packets.
- **Test.** `checks/cases/hls-example-ignores-rotation-and-trim`, which fails with 0.3.0.
- **Cost.** The source is read once more. Such a source is decoded in one place, and its segments are far larger. An encoder
  starts once it has all of its segment. Not timed.
