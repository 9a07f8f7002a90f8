# reuse-misses-cut-off-restart

Status: open
Part: 1

- **Found by** a model, reading its fix of [reuse-misses-unheard-restart](reuse-misses-unheard-restart.md).
- **How it showed.** `--reuse` can miss a restart inside an engine that was cut off, but not yet declared lost (from reading, not yet shown).
- **Tried.** Nothing beyond that fix.
- **Test.** None yet.
