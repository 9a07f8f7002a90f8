# starts-on-output-taken-back

Status: open
Class: C
Group: 1
Summary: In a `try`, commands start on output that is then dropped.

- **Found by:** a model, with the meaning check. Two models worked on it.
- **How it shows:** A caught command streams its output, and takes it back if its input then fails. An `each` or `if` may have
  started commands on it. Their results are dropped, and a `once` command is never among them.
- **Cause:** Whether the output stands is known only at the end of the command's input.
- **Tried:** The planner found the outputs of which any part may start a command, and the command withheld those in the spool until
  its inputs had ended. With its excuse removed, the meaning check then differed on 0 of 4,000 programs, against 2 before. It was
  undone, since a sound program [hung](withheld-output-unread-input-hangs.md). Letting the input run ahead would mend that one, but
  not one whose input comes from a command that waits for the step which is held back, and nothing shows such a wait. Nor could it
  cover `stdin()`, which may never end, or more output than the spool holds. The output of a command with `retries` is read on
  the same terms.
- **Why no wait can mend it:** That server, and a command whose input is slow and then fails, look the same until the input ends. The
  first needs its reader to start before that, and the second needs it not to. Only a new option could tell them apart.
- **Test.** `checks/open-bugs/tests/starts-on-output-taken-back`, which is expected to fail.
