# source-outruns-sink

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A program saves a command's page, and on the sink's result fetches it from the web server to check it.
  The result arrives before the file has appeared, so the old page passes the check for the broken new one, with exit 0.
- **Likely cause.** (read) crates/core/src/plan/specialise.rs, `demands`: `heeded` starts only from `Contents::COMMAND` and
  `SINK`, so `add_settling` gives the sink no gate.
- **Elsewhere.** `read_git`, `read_files` and `read_secret_url` in that place (not tried), and the lead on an unread
  `approval(after: [a sink's result])`.
- **Tried.** Nothing yet.
- **A fix to try.** count every step that looks outside the run (sources and approvals too) as heeding, or gate every sink
  whose result is read by more than a `try`'s watch.
- **Test.** `checks/open-bugs/tests/source-outruns-sink`, which is expected to fail.
