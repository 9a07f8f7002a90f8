# again-live-files-dead-end

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** Once a `live` command has saved one file, `resume --again` runs it again and then fails with
  "writes twice", for good.
- **Cause:** Its output follows what was saved, and the new attempt uses the same names.
- **Tried:** The failure now advises a new run and not `resume`, but the run still can't be finished. Saving the files of
  `keep` all together was built and undone, since they would then have to fit in the spool. Passing over names that were saved would drop
  new data in silence, such as a camera's next segment 0, and replacing them would change acknowledged files. Refusing
  before the start would refuse a command whose names are new. It would have to be told where to go on, which is a new feature.
  Passing over only files with the same content would lose nothing, but it was left too: a camera's next segment 0 differs, so it
  would mend little besides the case.
- **Fix:** Every `live` command is told how many of its files are saved. One that gives a saved name regardless still fails the run.
- **Test:** `without_restart_it_is_told_the_same_when_it_is_let_run_again` (crates/cli/tests/runs/faults/restarting.rs).
