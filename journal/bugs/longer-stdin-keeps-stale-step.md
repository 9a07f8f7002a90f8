# longer-stdin-keeps-stale-step

Status: open
Part: 1
Summary: A `repeatable` command loads `stdin()`, which is cut short, and a report is `after:` it. `resume` loads the whole input afresh, but the report is thawed or takes its checkpoint, and is saved with the short input's figures, with exit 0.

- **Found by** a model, testing `resume` with a longer `stdin()`.
- **How it showed.** A `repeatable` command loads `stdin()`, which is cut short, and a report is `after:` it. `resume` loads the
  whole input afresh, but the report is thawed or takes its checkpoint, and is saved with the short input's figures, with exit 0.
- **Promise.** CORE-2, DORM-2, SPOT-3, SRC-2.
- **Likely cause.** `without_work` (crates/core/src/wire/journal.rs) keeps `Entry::Token`, and `take_end_back`
  (crates/engine/src/root/reopening.rs) leaves commands' checkpoints. A `repeatable` reader of `stdin()` stamps nothing, since its
  input once couldn't differ. Without `repeatable`, the frozen report starts again.
- **Test.** `checks/open-bugs/tests/longer-stdin-keeps-stale-step`, which is expected to fail.
