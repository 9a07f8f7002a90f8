# witness-slows-short-commands

Status: open
Class: C
Group: 4
Summary: With cgroup v2, each command takes one more process than in 0.5.0, and 1.5 to 2 ms more of processor time. A run that only just fitted a limit on processes may now pass it.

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
- **A fix to try.** Keep the witness in a cgroup that is used again.
- **Test.** None, since it is a matter of speed.
