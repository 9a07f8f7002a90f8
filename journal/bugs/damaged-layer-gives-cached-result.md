# damaged-layer-gives-cached-result

Status: fixed

- **Found by:** a model, testing images and limits.
- **How it showed:** A command ran in a layer whose files had been changed or deleted in the store, and its result was cached.
- **Cause:** A layer was checked only when it was pulled.
- **Fix:** Each engine compares a layer with a hash of its metadata, and an attempt whose layer has gone is lost.
- **Test:** crates/cli/tests/images/store.rs.
- **Cost:** A walk of the image for each engine. That was about 0.13 s for 30,000 files: see [images](../images.md).
