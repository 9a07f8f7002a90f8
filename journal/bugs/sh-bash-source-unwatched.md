# sh-bash-source-unwatched

Status: open

- **Found by** a model, as what remains after the fix of [sh-source-takes-other-file](sh-source-takes-other-file.md).
- **How it shows.** In `sh`, a failed `<(...)` is ignored in a sourced file that uses `BASH_SOURCE`. In a script that kills its jobs, `wait` gives 141 for a stage that lost its reader.
  Its test in `checks/open-bugs` shows it.
- **Tried.** Nothing beyond that fix.
