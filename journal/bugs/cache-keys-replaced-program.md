# cache-keys-replaced-program

Status: fixed

- **Found by** a model, testing the cache.
- **How it showed.** A step installs a new version of a tool that an earlier cached command of the run has used. A cached `exec`
  of that tool `after:` it is still looked up by the old file, and gives the old result with exit 0.
- **Promise.** CACHE-2 (docs/cache.md: the key has "the file that `exec` starts").
- **Cause.** `Machine::program` in crates/cache/src/machine.rs hashes each path once in a run, and never looks at its
  identity again. A miss is also stored under the old hash.
- **Fix.** A hash is remembered by the file's identity, and only once that has settled. A run that has seen a program change
  stores no more of its results.
- **Test.** `checks/cases/cache-keys-replaced-program`.
- **Cost.** One more `stat` for each key.
