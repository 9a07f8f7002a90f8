# changed-layer-misleads-uncached-command

Status: open
Part: 1

- **Found by** a model, fixing [changed-layer-unseen-by-running-engine](changed-layer-unseen-by-running-engine.md), of which
  this is what is left.
- **How it showed.** A file goes from an unpacked layer while an engine holds the image. A command that isn't cached still runs
  on it. Known from the code only.
- **Test.** None.
