# sh-source-or-exit-hides-failure

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** In `sh`, `source <(generator) || exit 1` carries on with half of the settings when the generator
  fails, though the same line without `|| exit 1` fails the step.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/sh-source-or-exit-hides-failure`, which is expected to fail.
