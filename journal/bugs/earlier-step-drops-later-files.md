# earlier-step-drops-later-files

Status: fixed

- **Found by** a model.
- **How it showed.** In `steps` with `check: false`, a lint step gives 1 and the build after it gives 0. The build's last file is
  dropped, although `keep` names it, and the run exits with 0.
- **Cause.** One flag stood for the success of all steps.
- **Fix.** An undeclared match is given if it last changed during a step that gave 0. What is left is
  [earlier-step-excuses-keep](earlier-step-excuses-keep.md).
- **Test.** `undeclared_files_go_by_the_status_of_the_step_that_wrote_them`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
