# odd-separator-skips-hook

Status: fixed
Class: A
Group: 3

- **Found by** a model, with `checks/scripts`: under `IFS=_:`, sourced text ran with no checks, and saw a `$?` of 127.
- **Cause.** The hook's name wasn't quoted.
- **Fix.** It is.
- **Test.** `checks/scripts`, whose scripts set that `IFS`.
