# joined-link-hides-behind-command

Status: fixed

- **How it showed.** `head` reads a command's long output, joined with the `data` of a dangling link. The run fails if the `concat`
  is written inline, and succeeds if it has a `let`.
- **Fix.** It went with [the rule for early readers](../rule-gates.md). A checked command counts as fallible, and each output of a `let` is followed by itself.
- **Test.** `checks/cases/joined-link-hides-behind-command`.
