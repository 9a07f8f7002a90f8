# reuse-misses-replaced-program

Status: fixed

- **Found by:** a model, fixing the caches.
- **How it showed:** The file that an `exec` starts is replaced. `--reuse` still takes the result of the old one, with exit 0.
- **Cause:** The notes had nothing of the programs' files.
- **Fix:** The root notes the hash of each, when it first hears of it and as it ends. A command on the root's machine is taken
  only if those agree with today's, and the file didn't change during the earlier run.
- **Test:** `checks/cases/reuse-misses-replaced-program`.
- **Cost:** The root reads each program once, on a thread of its own. Word of a command's start names its programs.
