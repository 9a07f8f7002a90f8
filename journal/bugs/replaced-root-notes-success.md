# replaced-root-notes-success

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A root is ending, and one of its requests to the store is slow. Its replica dies, and another one, which
  takes it for silent, cancels the run and runs `finally` with `cancelled`. The replaced root still notes a success, so a
  resume succeeds and runs nothing.
- **Likely cause.** a root stops answering before its last work (crates/engine/src/root/live.rs:303), so it is replaced as
  silent (crates/service/src/queue/supervisor/inheritance.rs:79-102). It still writes the note of its success, with no fence
  (live.rs:334). Every later root trusts that (root/mod.rs:207).
- **Elsewhere.** the local ending, which crates/cli/src/commands/resume.rs:61 trusts for a served run though another root
  came later. Slow writes to the cache lie in the same window.
- **Tried.** Nothing yet.
- **A fix to try.** put the root's incarnation in the note and the ending, and trust only the last root's. Keep answering
  until the ending is stored.
- **Test.** `checks/open-bugs/tests/replaced-root-notes-success`, which is expected to fail.
