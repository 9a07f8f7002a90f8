# both-copies-skip-finally

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A state and its copy are resumed at the same moment. Each root gives way to the other, so both end, and
  neither runs `finally`.
- **Likely cause.** crates/storage/src/staging/staged.rs:59. Each output has its own lock, so each root wins some.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** take one lock for the run in its staging area, before any output's.
- **Test.** `checks/open-bugs/tests/both-copies-skip-finally`, which is expected to fail.
