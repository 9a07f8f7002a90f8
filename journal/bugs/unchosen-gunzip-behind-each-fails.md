# unchosen-gunzip-behind-each-fails

Status: fixed

- **How it showed.** A `gunzip` that only an untaken branch reads fails the run on input that isn't gzip, if a `take` is behind
  it, and an `each`, a `try` or a treatment with several callers is on the way to the `if`. Move the `gunzip` into the branch.
- **Fix.** It went with [the rule for early readers](../rule-gates.md). The check is a stream in front of the data, and counts only if that is needed.
- **Test.** `checks/cases/unchosen-gunzip-behind-each-fails`.
