# damaged-mirror-stops-pipeline

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** After one blob of the mirror was emptied, no push was built.
- **Cause.** Only a failed fetch led to a check, and that read no blob.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). Any failure to read a commit leads to a whole `git fsck`, and a mirror that fails it is made anew.
- **Test.** `crates/cli/tests/service/pipelines/starts.rs`.
