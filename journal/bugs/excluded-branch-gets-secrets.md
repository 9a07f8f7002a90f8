# excluded-branch-gets-secrets

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** `branches = ["*", "!dependabot/*"]` built the branches that were to be left out, with the secrets.
- **Cause.** `!`, braces and commas were read as letters.
- **Fix.** A pattern is refused if it has what other systems' patterns or lists use, or if no branch can match it.
- **Test.** `a_mistake_is_refused_with_its_line` in `crates/pipelines/src/file.rs`.
