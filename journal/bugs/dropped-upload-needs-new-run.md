# dropped-upload-needs-new-run

Status: open
Class: B
Group: 16
Summary: A root dies just as it asks the store to complete an object, and the store later drops that upload. No object ever appeared, yet every `resume` ends as `diverged`.

- **Found by** a model.
- **How it showed.** A root dies just as it asks the store to complete an object, and the store later drops that upload. No
  object ever appeared, yet every `resume` ends as `diverged`.
- **Likely cause.** crates/sinks/src/remote/completion.rs:100. A reader might have taken the object.
- **Elsewhere.** slow-completion-diverges.
- **Tried.** Nothing yet.
- **A fix to try.** from the store alone no fix is possible, since a dropped upload looks like a taken object. A second,
  empty upload that is never completed would show an abort by rule. Or let `resume` be told that nobody took it.
- **Mind.** accepting the replay's other bytes brings back journal/bugs/s3-taken-object-mixes-attempts.md, a wrong answer,
  which wins. A spare upload was rejected in journal/bugs/s3-taken-object-made-twice.md, and this script aborts only the real
  one. It can pass soundly only if the first attempt's bytes are kept until the completion is noted.
- **Test.** `checks/open-bugs/tests/dropped-upload-needs-new-run`, which is expected to fail.
