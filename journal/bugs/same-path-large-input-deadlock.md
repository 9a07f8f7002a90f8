# same-path-large-input-deadlock

Status: open

- **Found by** a model, as what remains after the fix of [same-path-wait-fills-disk](same-path-wait-fills-disk.md).
- **How it shows.** Two runs with `same_path` steps can deadlock if the input that waits is over half of the free disk.
  It has no test yet.
- **Tried.** Nothing beyond that fix.
