# once-reads-output-before-check

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A `repeatable` command's 23 MB of statements pass their test. The run fails later, a tool changes, and
  `resume` makes them again.
- **Likely cause.** `check_readers` (crates/core/src/streams/repair.rs:39) judges each reader alone. The finished test is
  compared only at the stream's end, while a reader at offset 0 agrees at once and is fed.
- **Elsewhere.** after an approval (seen; `approved-build-not-deployed`). That case's fix wouldn't mend a plain `resume`.
- **Tried.** Nothing yet.
- **A fix to try.** hold a `once` or `live` reader of a stream that is made again until every earlier reader's position has
  agreed.
- **Test.** `checks/open-bugs/tests/once-reads-output-before-check`, which is expected to fail.
