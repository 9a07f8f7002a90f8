# passed-variable-gives-stale-build

Status: fixed

- **Found by** a model, testing the caches.
- **How it showed.** A variable of `OFFSHOOT_PASS_ENV`, such as `CFLAGS`, changes. `cache: true` rightly misses. But `--reuse`
  takes the old result, and `cache_folders` rebuild nothing, so the old product is saved and cached under the new key, with exit
  0.
- **Promise.** CACHE-2, CACHE-7, CACHE-8.
- **Cause.** Only the key has `Provided` (crates/cache/src/machine.rs). `describe` in
  crates/commands/src/attempt/lasting.rs and the notes of `--reuse` lack it, and so the file that `exec` starts too.
- **Fix.** The hash of a version's command has the passed variables and the file that `exec` starts. The notes of `--reuse` have a
  hash of the variables. They still lack the file: [reuse-misses-replaced-program](reuse-misses-replaced-program.md).
- **Test.** `checks/cases/passed-variable-gives-stale-build`.
- **Cost.** The notes have a new format. Each attempt at an `exec` with `cache_folders` hashes its program.
