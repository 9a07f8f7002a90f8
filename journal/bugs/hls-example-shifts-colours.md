# hls-example-shifts-colours

Status: fixed

- **Found by:** a model, testing the examples.
- **How it showed:** examples/hls.flow changes the colours of a master that has its range or matrix only in its container, such
  as FFV1 or v210. A full-range red of 224 becomes 239, with exit 0.
- **Cause:** The segments are NUT files, which have no field for the range, matrix, primaries or transfer.
- **Fix:** The cutter puts those in a tag, from which the encoder sets them.
- **Test:** `checks/cases/hls-example-shifts-colours`.
- **Cost:** One call of `ffprobe` for each encode.
