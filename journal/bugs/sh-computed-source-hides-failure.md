# sh-computed-source-hides-failure

Status: fixed

- **Found by** a model.
- **How it showed.** A script runs the lines of a list, and one of them is `source lib.sh`. A failed `<(...)` in that file is
  ignored, and the cut output is saved with exit 0.
- **Cause.** A variable was taken for `source` only if that word was in the script or in `env`.
- **Fix.** Every command that a variable names is looked at, if the script reads any data.
- **Test.** `checks/cases/sh-computed-source-hides-failure`.
- **Cost.** None known. Time was not measured.
