# again-repeats-same-label

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Two items have one label. The `once` command of one fails before it acts, which stops the other's after
  it has paid. The message names one failure, and the `--again` that it gives pays twice.
- **Likely cause.** (read) crates/core/src/coordinator/once.rs:131 goes by the name alone, and
  crates/core/src/execution/names.rs:14 cuts labels short.
- **Elsewhere.** such items share a log too.
- **Tried.** Nothing yet.
- **A fix to try.** number repeated labels, as `xor#2` is. Or refuse an `--again` that is the whole name of several started
  commands.
- **Mind.** don't refuse equal labels. The three fixed `same-label-*` cases need them to run.
- **Test.** `checks/open-bugs/tests/again-repeats-same-label`, which is expected to fail.
