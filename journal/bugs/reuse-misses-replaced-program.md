# reuse-misses-replaced-program

Status: open
Part: 1

- **Found by** a model, fixing the caches.
- **How it showed.** The file that an `exec` starts is replaced. `--reuse` still takes the result of the old one, with exit 0.
- **Promise.** CACHE-8.
- **Likely cause.** The notes in crates/cache/src/notes.rs have nothing of `Provided::programs`.
- **Test.** `checks/open-bugs/tests/reuse-misses-replaced-program`, which is expected to fail.
