# resume-keeps-withdrawn-branch-rights

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** A branch had left `branches`, and a resume of its failed run still had the secrets and the `allow` places.
- **Cause.** Each root got the stored secrets, and the places of the stored `is_protected`.
- **Fix.** [Each root's rights](../rule-rights.md) follow from the trigger and today's file. A root whose secret is withdrawn is refused by name.
- **Cost.** Such a run's `finally` is refused too, and its message says so.
- **Test.** `crates/cli/tests/service/pipelines/rights.rs` and `checks/cases/resume-keeps-withdrawn-branch-rights`.
