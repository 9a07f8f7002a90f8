# once-output-lost-if-slow-to-store

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A `once` command exits with 0, and another step fails while its 60 MB cross a link of 24 Mbit/s. The run
  gives up on them after 10 s, so they are lost, and only `--again` carries on.
- **Likely cause.** crates/core/src/coordinator/ending.rs:351. The wait has a fixed length, whatever the progress.
- **Elsewhere.** (read) a cancel or a timeout, and a `live` command's backlog.
- **Tried.** `ec392b83` passed the case, and was undone, since nobody had tried to break it and CI failed with that group of fixes. It may overrun `--timeout` or a second signal.
- **A fix to try.** wait for as long as bytes keep coming. A second signal can still end the run at once. The script needs a
  network of its own.
- **Test.** `checks/open-bugs/tests/once-output-lost-if-slow-to-store`, which is expected to fail.
