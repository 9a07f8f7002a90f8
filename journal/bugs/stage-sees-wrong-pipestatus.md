# stage-sees-wrong-pipestatus

Status: fixed
Class: A
Group: 3

- **Found by** a model, on 0.5.0: a failed test was reported as PASS.
- **Cause.** The wrappers of stages, substitutions and `eval` gave back only `$?`.
- **Fix.** Stages have no wrappers. In a script that names `PIPESTATUS`, all added code puts that back, and the relays are taken out of it after each pipeline and before each trap.
- **Test.** `checks/cases/stage-sees-wrong-pipestatus`, which fails on 0.5.0, `checks/scripts`, and `added_words_leave_no_mark_on_the_shell`.
