# once-output-lost-if-slow-to-store

Status: fixed

- **Found by** a model.
- **How it showed.** A `once` command exits with 0, and another step fails while its 60 MB cross a link of 24 Mbit/s. The run
  gives up on them after 10 s, so they are lost, and only `--again` carries on.
- **Cause.** An ending run waited a fixed time for output that can't be replaced, and `--timeout` cut even that short.
- **Fix.** The wait starts again whenever the root has stored more. Until `--timeout` it also lasts while the store has yet to
  answer, or the engine is silent within its lease. A second signal still ends it.
- **Test.** `checks/cases/once-output-lost-if-slow-to-store`, and
  `last_output_is_awaited_while_its_engine_stands_still_within_its_lease` (crates/cli/tests/runs/faults/last_output.rs).
- **Cost.** A failure, a cancel or a timeout takes as long as that output does.
