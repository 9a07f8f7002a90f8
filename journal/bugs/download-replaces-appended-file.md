# download-replaces-appended-file

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** `append` refuses to replace a file that holds anything, under `run` and `submit --wait`. With
  `--download` the file is replaced, with exit 0.
- **Likely cause.** the sink checks only the run's own, empty folder. The archive doesn't say which sink made a file, so
  crates/service/src/download.rs:129 renames over anything.
- **Elsewhere.** none tried.
- **Tried.** Nothing yet.
- **A fix to try.** mark such entries in the archive, and refuse one whose place holds other bytes.
- **Mind.** repeating a download must still work, also once the file has grown, and so must `replace: true`. Refuse only a
  file that isn't a start of the new one.
- **Test.** `checks/open-bugs/tests/download-replaces-appended-file`, which is expected to fail.
