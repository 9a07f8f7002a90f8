# page-cannot-resume-restored-run

Status: open
Class: C
Group: 7
Summary: The page can't resume a restored run that asks for `--again OUTPUT` or `--again group:NAME`. Use `submit --resume` with the option that the message names.

- **Found by** a model. 0.5.0 asked for neither.
- **Cause.** The page offers the names of the last `run_finished` event. `check_copy_may_publish` and `group::doubt` give theirs only in a message.
- **A fix to try.** Carry the names as data in both refusals, and word the page's question for outputs and groups too.
- **Test.** `checks/open-bugs/tests/page-cannot-resume-restored-run`, which is expected to fail. It reads the events as the page does, with no browser.
