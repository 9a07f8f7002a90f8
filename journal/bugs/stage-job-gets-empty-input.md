# stage-job-gets-empty-input

Status: fixed
Class: A
Group: 3

- **Found by** a model, on 0.5.0: `a | sort | run gzip` saved an empty archive.
- **Cause.** Bash gives a job its input only while the last compound command with any redirection had one of `stdin`. Each added `{ ...; } 2>&-` cleared that.
- **Fix.** Stages have no wrappers, and wherever a job may start, other added code is an `eval` (`script/asides.rs`).
- **Test.** `checks/cases/stage-job-gets-empty-input`, which fails on 0.5.0, `checks/scripts`, and `added_words_leave_no_mark_on_the_shell`.
