# status-gate-of-try-is-refused

Status: open
Class: C
Group: 1
Summary: A `once` command under `if tests.status == 0` can be refused if `tests` is a `try` that reads another step's output. Write `if tests.ok`, or name that step in `after:`.

- **Found by** a model, testing the fix of [caught-failure-opens-gate](caught-failure-opens-gate.md), which brought it. 0.5.0 accepts the program.
- **Cause.** `emit/order/catches.rs` knows that nothing has failed only from `ok` and `failures`. `ok == true` and `len(failures) > 0` were unknown to it too, and now count.
- **A fix to try.** Let a `try`'s single value that isn't `none` show what it has waited for. First see whether a failed command's `status` can come before its input has ended.
- **Test.** `checks/open-bugs/tests/status-gate-of-try-is-refused`.
