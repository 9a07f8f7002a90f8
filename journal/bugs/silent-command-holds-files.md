# silent-command-holds-files

Status: open

- **Found by** a model, while it fixed other bugs.
- **How it shows.** `concat(read_files(...), command | file(...)) | write_files(...)` shows nothing while a `repeatable` command is silent.
  Its test in `checks/open-bugs` shows it.
- **Tried.** Nothing yet, and its cause has not been traced.
