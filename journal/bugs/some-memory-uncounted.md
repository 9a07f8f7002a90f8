# some-memory-uncounted

Status: open

- **Found by** a model, as what remains after the fix of [regex-per-item-memory](regex-per-item-memory.md).
- **How it shows.** The walks of `keep`, many distinct regular expressions, and a large list of small values for each hand-off aren't counted against `--memory`.
  It has no test yet.
- **Tried.** Nothing beyond that fix.
