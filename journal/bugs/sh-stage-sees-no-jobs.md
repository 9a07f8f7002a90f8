# sh-stage-sees-no-jobs

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** In `sh`, `echo $(jobs -rp) | wc -w` gave 0 while a job ran.
- **Cause.** The stage ran in its wrapper's subshell, which has no jobs.
- **Fix.** A simple stage that substitutes `jobs` isn't wrapped, like one that starts with it.
- **Test.** `script::tests::all_else_is_as_in_plain_bash`, in `crates/commands`.
- **Cost.** Such a stage gives 141 if it loses its reader.
