# vmsplice-output-corrupted

Status: fixed

- **Found by** a model.
- **How it showed.** A command that prints with vmsplice, and reuses a buffer only when the pipe has given it up, has its output
  corrupted. The run succeeds.
- **Cause.** Pages were moved to a private pipe before they were copied, and the pipe was enlarged behind its writer's back.
- **Fix.** An output is read straight from its pipe, which keeps its size. So does the run's standard input. Sizing every pipe
  before the start would use up a user's allowance for pipes.
- **Test.** `pages_that_a_writer_lends_are_read_before_it_may_fill_them_again`, in `crates/commands`.
- **Cost.** Fast output comes in pieces of 64 KiB, down from 512 KiB, and its
  writer waits during each copy. See [the measurements](../costs-of-0.4.0.md).
