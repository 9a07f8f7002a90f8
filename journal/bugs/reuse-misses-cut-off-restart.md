# reuse-misses-cut-off-restart

Status: open
Part: 1
Summary: `--reuse` can miss a restart inside an engine that was cut off, but not yet declared lost (from reading, not yet shown).

- **Found by** a model, reading its fix of [reuse-misses-unheard-restart](reuse-misses-unheard-restart.md).
- **How it showed.** `--reuse` can miss a restart inside an engine that was cut off, but not yet declared lost (from reading, not yet shown).
- **Tried.** Taking back, as the root ends, the results of engines that haven't finished. That catches none, since `dismiss_all`
  reports every engine as finished. Taking back those of all that it dismisses would lose a failed run's passed steps. It needs a
  last word from each engine.
- **Test.** `checks/open-bugs/tests/reuse-misses-cut-off-restart`, which is expected to fail.
