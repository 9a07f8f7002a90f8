# drain-steals-readers-input

Status: fixed
Class: A
Group: 3

- **Found by** a model, on 0.5.0: lines were missing from `sort | { gzip <&0 > f & }`.
- **Cause.** The reader's wrapper drained the pipe once its own child had ended, though a job still read it.
- **Fix.** A relay drains only once the pipe behind it has no reader at all.
- **Test.** `checks/cases/drain-steals-readers-input`, which fails on 0.5.0, `checks/scripts`, and `added_words_leave_no_mark_on_the_shell`.
