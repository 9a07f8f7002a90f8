# terminal-trusts-pipes-end

Status: fixed
Class: A
Group: 23

- **Found by** a model, as what the fix of [killed-producer-ends-stdin](killed-producer-ends-stdin.md) left. It showed every time.
- **How it showed.** A run that had shown its progress on a terminal was resumed with no input and no question, on whatever its pipe had given.
- **Cause.** The panel wraps standard input, and `Intake::copier` took the end of any wrapped input for a sure one.
- **Fix.** It asks only what standard input is.
- **Test.** `checks/cases/terminal-trusts-pipes-end`.
