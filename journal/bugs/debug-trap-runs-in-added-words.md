# debug-trap-runs-in-added-words

Status: open
Class: B
Group: 3
Summary: Under `set -T`, a `DEBUG` trap also runs for the commands that `sh` adds. If the trap has a pipeline, it starts processes without end. If it prints to `stderr`, the script fails.

- **Found by** a model, beside [debug-trap-forks-without-end](debug-trap-forks-without-end.md). `set -T; trap ': | :' DEBUG` does it in 0.5.0 too.
- **Cause.** An added stage is a group, whose first command runs the trap again. Added commands also run with `stderr` closed.
- **A fix to try.** Start a `DEBUG` trap's text with a test that `BASH_COMMAND` is the script's own.
- **Test.** `checks/open-bugs/tests/debug-trap-runs-in-added-words` has the form that prints, since the other would harm its machine.
