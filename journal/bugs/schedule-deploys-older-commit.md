# schedule-deploys-older-commit

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A scheduled run deployed over a later push.
- **Cause.** It had a group of its own.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). It shares its branch's group, and is accepted only if the branch's head is as it was.
- **Test.** The simulator in `crates/pipelines/tests`.
