# download-replaces-link

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Where an output's path is a link to a private file, `run` writes through it. `submit --download`
  replaces the link with a file that all can read.
- **Likely cause.** (read) crates/service/src/download.rs follows no link in a path's last part.
- **Tried.** Nothing yet.
- **Test.** `checks/open-bugs/tests/download-replaces-link`, which is expected to fail.
