# signal-misses-substitution

Status: open
Class: A
Group: 3
Summary: In `sh`, `kill $!` or `pkill -P` may miss the program in a `<(server)`, which then works on. Start a server with `server &`.

- **Found by** a model, comparing scripts with bash. It is so in 0.5.0 too.
- **Cause.** `$!` is the substitution's wrapper. That passes SIGTERM to its subshell, which isn't the program if the command has a redirection or is a list. SIGKILL isn't passed on at all.
- **A fix to try.** Have no wrapper for a substitution whose `$!` is taken, and give its status to `wait`.
- **Test.** `checks/open-bugs/tests/signal-misses-substitution`.
