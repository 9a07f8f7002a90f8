# hls-example-fades-rgb

Status: fixed

- **Found by:** a model, testing the fix for `hls-example-shifts-colours`, which caused it.
- **How it showed:** examples/hls.flow fades an RGB master that is trimmed or rotated, or has open GOPs. A red of 224 becomes
  211, with exit 0.
- **Cause:** The cutter encodes such a picture as YUV of limited range, but tagged it with the source's full range.
- **Fix:** Only a copied picture is tagged. An encoded one says itself what its colours mean.
- **Test:** `checks/cases/hls-example-fades-rgb`.
- **Cost:** None.
