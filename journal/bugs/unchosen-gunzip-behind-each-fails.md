# unchosen-gunzip-behind-each-fails

Status: open
Part: 3
Summary: A `gunzip` that only an untaken branch reads fails the run on input that isn't gzip, if a `take` is behind it, and an `each`, a `try` or a treatment with several callers is on the way to the `if`. Move the `gunzip` into the branch.

- **Found by** a model, as what remains of [unchosen-gunzip-fails-run](unchosen-gunzip-fails-run.md).
- **How it showed.** A `gunzip` that only an untaken branch reads fails the run on input that isn't gzip, if a `take` is behind
  it, and an `each`, a `try` or a treatment with several callers is on the way to the `if`. Move the `gunzip` into the branch.
- **Cause.** `follow` in `crates/lang/src/emit/branch_checks.rs` takes those for readers that always need the data.
- **Tried.** Nothing yet. A shared treatment would need a copy for each caller.
- **Test.** `checks/open-bugs/tests/unchosen-gunzip-behind-each-fails`, which is expected to fail.
