# once-output-lost-if-slow-to-store

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A `once` command exits with 0, and another step fails while its 60 MB cross a link of 24 Mbit/s. The run
  gives up on them after 10 s, so they are lost, and only `--again` carries on.
- **Cause.** A failing run waited a fixed time for output that can't be replaced.
- **Fix.** That wait starts again whenever the root has stored more of it.
- **Test.** `checks/cases/once-output-lost-if-slow-to-store`, which fails with 0.3.0.
- **Cost.** A failure or a cancel takes as long as that output does.
