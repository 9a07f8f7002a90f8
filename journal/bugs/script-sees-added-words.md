# script-sees-added-words

Status: open
Class: C
Group: 3
Summary: A script can tell that `sh` has added words to it: by `$LINENO` inside a substitution, or a `DEBUG` trap under `set -T`. An assignment with `$(...)` inside `${x/a/b}` may fail with status 2.

- **Found by** a model, comparing scripts with bash. All but the first are so in 0.5.0 too.
- **Cause.** Bash 5.2 spreads added loops over lines inside a substitution, which shifts `$LINENO` there. A `DEBUG` trap under `set -T` runs for added commands, and what it prints reaches pipes. `old=$(set +o)` lists `errexit`. A wrapper inside `${x/.../...}` or `${x:...}` in an assignment is a syntax error. What a printer says on `stderr` comes after all of its output, also under `2>&1`. `pgrep cat` finds relays.
- **A fix to try.** Give these substitutions a function's name in place of the wrapper's text.
- **Test.** `checks/open-bugs/tests/script-sees-added-words`.
