# older-root-keeps-withdrawn-place

Status: fixed

- **Found by** a model, fixing [old-root-ignores-new-isolation](old-root-ignores-new-isolation.md).
- **How it showed.** An isolated root of 0.3.0 that works on through the upgrade keeps an `--allow` or `--expose` that has been
  withdrawn. A dormant engine that is woken keeps its
  `--allow` too.
- **Likely cause.** Such a root tells nobody its confinement, so `has_withdrawn_rights` in crates/service/src/queue/rights.rs
  knows only that it has one.
- **Tried.** Replacing all such roots would fail every `once` command that is under way at an upgrade.
- **Fix.** [The rule for older releases](../rule-older-releases.md): a service with `--isolate` doesn't start beside such a root, and a dormant engine is woken only with the same rights.
- **Test.** `checks/cases/older-root-keeps-withdrawn-place` and `woken-engine-keeps-withdrawn-place`.
