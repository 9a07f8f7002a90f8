# mounted-stub-passes-file-size-limit

Status: fixed

- **Found by:** a model, testing mounted files.
- **How it showed:** An engine may not make a file as large as a `mounted` object, as under `ulimit -f`. Such a file takes no
  disk, and 0.3.0 mounted it, but the run now fails with "File too large". Needs minio.
- **Cause:** A stub was given its object's length, and a failure of that gave the mount up.
- **Fix:** A stub that may not be so large stays short.
- **Test:** `checks/cases/mounted-stub-passes-file-size-limit`.
- **Cost:** A process outside the attempt then sees the stub's own size. It still can't open it.
