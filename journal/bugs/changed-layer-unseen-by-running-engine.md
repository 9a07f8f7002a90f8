# changed-layer-unseen-by-running-engine

Status: fixed

- **Found by:** a model.
- **How it showed:** A file goes from an unpacked layer while an engine holds the image. The next command gives a wrong result,
  which is cached under the image's digest.
- **Cause:** After a command, only each layer's top folder was looked at.
- **Fix:** After a cached command the whole seal is compared. If it differs, the layer is pulled again, and the command runs
  again.
- **Test:** `checks/cases/changed-layer-unseen-by-running-engine`.
- **Cost:** A walk of the image's files after each cached command that ran. Speed not measured.
