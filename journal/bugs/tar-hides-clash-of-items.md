# tar-hides-clash-of-items

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Two items give different files at one path. A command and `write_files` refuse that, but `tar()` takes
  both, so whoever unpacks the archive gets only the last. Here the failed shard's report is lost, and the run exits with 0.
- **Likely cause.** items are noted only where `Need::is_laid_out` holds (crates/lang/src/emit/file_forms.rs:89). `tar`
  doesn't ask for that, and checks no paths.
- **Elsewhere.** `tar() | write("o.tar")` saves two members with one name, of which `tar x` leaves the last. `write_files`
  refuses the same stream.
- **Tried.** Nothing yet.
- **A fix to try.** note items for `tar` too, and fail it on differing files at one path from two of them.
- **Test.** `checks/open-bugs/tests/tar-hides-clash-of-items`, which is expected to fail.
