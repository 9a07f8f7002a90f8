# emit-times-mix-attempts

Status: fixed

- **How it showed.** A `repeatable` command makes a source and then its object, and emits the object first. Its engine is
  lost in between. The saved files have the times of two attempts, so the object looks out of date.
- **Fix.** [What a run has seen is never revised or forgotten](../rule-one-version.md). `repeatable` has no effect there.
- **Test.** `emitted_files_are_saved_with_the_times_of_one_attempt`, in `crates/cli/tests/runs/saving/versions.rs`.
