# dropped-upload-needs-new-run

Status: fixed
Class: B
Group: 16

- **Found by** a model.
- **How it showed.** A root dies just as it asks the store to complete an object, and the store later drops that upload. No
  object ever appeared, yet every `resume` ends as `diverged`.
- **Likely cause.** crates/sinks/src/remote/completion.rs:100. A reader might have taken the object.
- **Elsewhere.** slow-completion-diverges.
- **Fix.** `resume` asks, and `--again OBJECT` makes it again, with any bytes. It needn't ask if the last root knew that no completion was under way: [the rule](../rule-objects.md).
- **Test.** `an_upload_that_the_user_calls_dropped_is_made_again_with_other_bytes` (crates/cli/tests/runs/transfers/taken_objects.rs). It replaces a script that wanted a plain `resume` to succeed, which would deliver a taken object twice.
