# old-run-forgets-failed-steps

Status: fixed

- **Found by** a model, reading a fix.
- **How it showed.** A served run that 0.3.0 accepted, with `keep_going`, runs a failed step again when its root is replaced,
  and may succeed.
- **Likely cause.** Only later runs record such failures.
- **Fix.** [The rule for older releases](../rule-older-releases.md): such a run is refused.
- **Test.** `checks/cases/old-run-forgets-failed-steps`.
