# checkpoint-link-pointer-repeats-output

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** If a symbolic link among the matches names the newest checkpoint, a retry gets the link of the step
  before, and repeats output, with exit 0.
- **Likely cause.** Snapshot::take refuses a link, so the last saved snapshot has the new folder, its output and the old
  link.
- **Tried.** Nothing yet.
- **A fix to try.** (untried) Accept a link whose target is one of the earlier matches that are saved with it.
- **Test.** `checks/open-bugs/tests/checkpoint-link-pointer-repeats-output`, which is expected to fail.
