# reports-count-input-file

Status: fixed

- **Found by** a model.
- **How it showed.** The sources hold a junit.xml from an earlier local test. The command ends before any test has run, and the
  run names that file's tests as its own.
- **Cause.** Every match was read.
- **Fix.** A match that hasn't changed since the command started is passed over.
- **Test.** `an_input_is_no_report`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
