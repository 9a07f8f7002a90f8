# item-gives-what-another-seeks

Status: open

- **Found by** a model, on real processes.
- **How it showed.** One item of an `each` gives a `write_files` behind it the file that a later item's `try` looks for. If
  the file appears first, the run fails with "both reads and writes". Otherwise the look finds it missing, as it was before
  the run, and the run succeeds.
- **Cause.** A sink depends on a look as a whole, as [try-missing-source-unclaimed](try-missing-source-unclaimed.md) has it.
  It doesn't know which item gave a file.
- **Weighed, not built.** If no dependence left an `each` by a stream, both orders would fail. But so would every program
  that makes only the outputs that are missing and saves them behind the `each`, with no race in it. A look could instead
  report what was there before the run, but nothing records that for a bucket. A full fix tells the root which item gave each
  file.
- **Test.** `checks/open-bugs/tests/item-gives-what-another-seeks`, which is expected to fail.
