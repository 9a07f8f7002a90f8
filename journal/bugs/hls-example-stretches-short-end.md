# hls-example-stretches-short-end

Status: fixed

- **Found by:** a model, testing the fix for `hls-example-misstates-lengths`, which caused it.
- **How it showed:** examples/hls.flow lists 18 s for a silent film of 4 s whose last segment has a frame or two, with exit 0.
- **Cause:** `ffprobe` gives `N/A` for the start of so short a stream with B-frames, which counted as 0.
- **Fix:** A segment starts at the time of its first video packet.
- **Test:** `checks/cases/hls-example-stretches-short-end`.
- **Cost:** None.
