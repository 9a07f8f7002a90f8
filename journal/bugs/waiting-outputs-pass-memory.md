# waiting-outputs-pass-memory

Status: open
Part: 2
Summary: Many small `write_files` wait for the command that lists their items. That is far fewer than the documented limit on waiting outputs, but the root passes `--memory`.

- **Found by** a model.
- **How it showed.** Many small `write_files` wait for the command that lists their items. That is far fewer than the
  documented limit on waiting outputs, but the root passes `--memory`.
- **Likely cause.** a waiting sink is charged 1,536 bytes (crates/core/src/execution/each/joining.rs:15,207), and the
  measured peak is 5 to 7 KiB for each. They are all committed at once, and `commit` decodes every state, clones it twice,
  and holds a `Sink` with its publisher for each until the end, besides the journal's entry
  (crates/storage/src/commit.rs:21-63). None of that is counted or bounded.
- **Elsewhere.** an `each` with `after` whose items are quick commands that each save their files. Its outputs all wait for
  the last item, and 7,000 of them take 114 to 118 MiB of 64.
- **Tried.** Nothing yet.
- **A fix to try.** prepare and publish a large commit in batches, reading the states from their encoded form, and drop each
  publisher in between. Or charge the true cost, and lower the documented limit.
- **Test.** `checks/open-bugs/tests/waiting-outputs-pass-memory`, which is expected to fail.
