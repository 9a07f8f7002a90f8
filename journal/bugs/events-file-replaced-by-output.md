# events-file-replaced-by-output

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** If `--events FILE` names one of the outputs of the run, one silently replaces the other and the run
  exits with 0.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/events-file-replaced-by-output`, which is expected to fail.
