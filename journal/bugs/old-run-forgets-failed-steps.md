# old-run-forgets-failed-steps

Status: open
Part: 1
Summary: A served run that 0.3.0 accepted, with `keep_going`, runs a failed step again when its root is replaced, and may succeed.

- **Found by** a model, reading a fix.
- **How it showed.** A served run that 0.3.0 accepted, with `keep_going`, runs a failed step again when its root is replaced,
  and may succeed.
- **Likely cause.** Only later runs record such failures.
- **Test.** `checks/open-bugs/tests/old-run-forgets-failed-steps`, which is expected to fail.
