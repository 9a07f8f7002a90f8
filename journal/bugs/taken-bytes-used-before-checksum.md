# taken-bytes-used-before-checksum

Status: open
Part: 1
Summary: `gunzip() | take(n)` reads on to the checksum, but nothing waits for it. Damaged bytes replace a good file, or reach a `once` command with a clean end, before the run fails. Inside a `try`, `ok` is false but the damaged file stays.

- **Found by** a model, testing readers that stop early.
- **How it showed.** `gunzip() | take(n)` reads on to the checksum, but nothing waits for it. Damaged bytes replace a good file,
  or reach a `once` command with a clean end, before the run fails. Inside a `try`, `ok` is false but the damaged file stays.
- **Promise.** DATA-2, FAIL-2. early-reader-takes-damaged-gzip notes the early output as a cost, but the manual calls only what
  `peek` gives unchecked.
- **Likely cause.** With `Check::Beside`, `add_check` (crates/lang/src/emit/checksums.rs) gives the count to no reader.
- **Test.** `checks/open-bugs/tests/taken-bytes-used-before-checksum`, which is expected to fail.
