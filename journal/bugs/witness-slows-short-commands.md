# witness-slows-short-commands

Status: fixed
Class: C
Group: 4

- **Found by** a model.
- **How it showed.** On release builds, four at a time, with a load of about 100 on 32 cores, twice each. The builds differ in more
  than the witness, but [its own cost](../rule-whole-results.md#what-the-witness-costs) is about the same.

  | Items | Seconds in 0.5.0 | Now | Processor seconds in 0.5.0 | Now |
  |---|---|---|---|---|
  | 3,000 of `true` | 8.1, 7.0 | 14.5, 12.7 | 7.6, 8.0 | 13.3, 11.1 |
  | 2,000 of `cat` | 12.1, 11.2 | 18.7, 14.0 | 8.2, 8.2 | 11.2, 11.2 |
  | 1,000 scripts that keep a file | 5.0, 4.7 | 5.7, 7.0 | 5.1, 5.4 | 6.8, 8.0 |

  Thirty scripts at once peaked at 121 to 127 processes and threads in 0.5.0, and now at 150 to 158. So they fail under an outer limit
  of 130, with the message of [outer-limit-blames-command](outer-limit-blames-command.md). Each witness took about 240 KB.
- **Cause.** The guard forks a witness for each command that isn't brief, and waits for its death before the command counts as ended.
- **Fix.** A witness belongs to its cgroup, and stays there for 250 ms after an attempt, for the next one. That takes it only if it has
  had no signal. So an attempt's steps and services share one too, and a brief command often has one from its start.
  On a machine with a load of 30, the quieter of two rounds of 2,000 `cat`s took 1.35 s and 5.6 processor seconds. It took 2.63 and 8.4 before, and 1.79 and 6.0 in 0.5.0.
- **Left.** [witness-takes-a-process](witness-takes-a-process.md).
- **Test.** `crates/commands/tests/commands/witnesses.rs`.
