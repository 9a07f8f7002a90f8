# substitution-loses-its-end

Status: fixed
Class: A
Group: 3

- **Found by** a model, on 0.5.0: `echo "$(grep -c x log; echo y)"` was cut, with exit 0.
- **Cause.** `inherit_errexit` was on in every `$(...)`, also where nothing sees its failure.
- **Fix.** Such a one starts with `set +e`, unless the script has asked for that option itself. The manual lists what an assignment's does.
- **Test.** `checks/cases/substitution-loses-its-end`, which fails on 0.5.0, `checks/scripts`, and `added_words_leave_no_mark_on_the_shell`.
