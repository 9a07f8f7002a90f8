# upload-parent-blocks-output

Status: fixed

- **Found by:** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed:** `tree` is read-only and `tree/out` is writable. With `--upload tree/src`, a service that isn't root fails
  to write `tree/out/f`, which `run` can. Needs root.
- **Cause:** An upload had the mode of a folder above it, but not that one's other folders.
- **Fix:** Such a folder gets `u+rwx` if the upload leaves out a folder in it.
- **Test:** `checks/cases/upload-parent-blocks-output`.
- **Cost:** A glob at the service sees that wider mode.
