# nested-search-hangs-after-resume

Status: open
Part: 2
Summary: The item of a `stop_early` search has given its result to `first()`, and a second search inside it is still at work. The run is cancelled. That search fails in its `try`, and every `resume` then stands still for ever.

- **Found by** a model, cancelling and resuming generated programs.
- **How it showed.** The item of a `stop_early` search has given its result to `first()`, and a second search inside it is still
  at work. The run is cancelled. That search fails in its `try`, and every `resume` then stands still for ever.
- **Promise.** RES-1, LANG-6.
- **Likely cause.** What is left of nested-search-hangs-after-loss. `need_of_item` (crates/core/src/execution/each/stopping.rs)
  gets no sure answer when the reader had finished under the last root. With `take(5) | text()`, which hadn't, it resumes.
- **Test.** `checks/open-bugs/tests/nested-search-hangs-after-resume`, which is expected to fail.
