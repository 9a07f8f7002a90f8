# returning-run-escapes-supersede

Status: open
Part: 3
Summary: A restore forgets a group's running run, and a later one is submitted with `--supersede`. When its `--key` brings the first back, it isn't cancelled. It deploys, and then the later one does.

- **Found by** a model, testing the fix of `key-return-kills-running-deployment`, which caused it.
- **How it showed.** A restore forgets a group's running run, and a later one is submitted with `--supersede`. When its `--key`
  brings the first back, it isn't cancelled. It deploys, and then the later one does.
- **Promise.** SVC-13, REPL-7.
- **Likely cause.** `dequeue_if_overtaken` (crates/service/src/queue/groups.rs) doesn't ask whether the later run supersedes.
- **Test.** `checks/open-bugs/tests/returning-run-escapes-supersede`, which is expected to fail.
