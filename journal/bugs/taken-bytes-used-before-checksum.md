# taken-bytes-used-before-checksum

Status: fixed

- **How it showed.** `gunzip() | take(n)` reads on to the checksum, but nothing waits for it. Damaged bytes replace a good file,
  or reach a `once` command with a clean end, before the run fails. Inside a `try`, `ok` is false but the damaged file stays.
- **Fix.** [A command has succeeded only when all that it was given has](../rule-gates.md). The archive is checked first.
- **Test.** `nothing_is_read_of_an_archive_that_fails_its_checksum`, in `crates/cli/tests/runs/meanings/wholes.rs`.
