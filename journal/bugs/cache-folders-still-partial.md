# cache-folders-still-partial

Status: fixed

- **Found by** a model, testing `cache_folders`.
- **How it showed.** A tool keeps its notes in a cached folder, and makes only what has changed in `dist`. The run saves that part
  as the whole, with exit 0, if `dist` leaves by `stdout`, if the command has a `checkpoint`, or if the notes are in
  `dependency_folders` and a source has gone.
- **Promise.** CORE-1, CACHE-6. Three remainders of `cache-folders-partial-output`.
- **Cause.** `Products` in crates/folders/src/products.rs knows only `keep` and `reports`. `Visit::restore` in visit.rs
  clears `expected` when the dependencies come back alone. `check_products` in crates/commands/src/attempt/lasting.rs reports a
  plain loss, so the next attempt carries on from the checkpoint of the doubted one.
- **Fix.** A version lists every file that its command left outside the folders, and the next success must make each. With such a
  file, or with only the dependencies back, every input is dated now. A command with `checkpoint` starts empty wherever it could
  be doubted.
- **Test.** `checks/cases/cache-folders-still-partial`.
- **Cost.** A command that leaves a file of a new name outside its `cache_folders` in each run is run twice. Not timed.
