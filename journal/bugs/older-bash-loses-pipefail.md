# older-bash-loses-pipefail

Status: fixed
Class: A
Group: 3

- **Found by** a model, with random scripts on bash 4.4: 3 of 300. After any `wait`, a reader that stopped early killed its writer, so `if a | grep -q b` could be false with a match. It is so on 5.0, and in 0.5.0 too.
- **Cause.** Before 5.1, `[[ -o pipefail ]]` is false once a function has used `local -`, as our `wait` does. So every check that rests on that option was off.
- **Fix.** They read `SHELLOPTS`.
- **Test.** `checks/scripts` with such a shell first in its `--path`. CI has none.
