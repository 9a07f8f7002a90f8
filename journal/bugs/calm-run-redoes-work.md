# calm-run-redoes-work

Status: open
Class: C
Group: 18
Summary: With no fault, the commands of a `stop_early` search can start twice if a value that stopped its readers is then taken back by a retry.

Found by a model, with the simulator.

**How it shows.** A run with no fault does some work twice, and its output is right.

**Cause.** There are several.

- Fixed (seed 770014440): a command that was retried read the result of an `each` with no commands, in an item whose input
  could differ. That wasn't kept, and making it again took it back from another command, which started again. It is now kept
  if it has several readers, which costs room in the spool. The test is `a_retry_does_not_restart_another_reader_of_its_input`.
- Open (770010305): a value from an attempt that is then retried makes the readers of a search stop. The search stops its
  commands, and they start again when the retry sends those readers back.
- Not traced: with 811218162 (`--cached 30 --reuse`), 13 kB were made again.

[giving-way-restarts-command](giving-way-restarts-command.md) shows in the same way.

**Test.** `open_bug_a_search_starts_again_for_a_retry_that_it_does_not_read` is expected to panic. Both tests are in
`crates/sim/tests/stories/waste.rs`.
