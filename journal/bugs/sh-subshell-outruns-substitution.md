# sh-subshell-outruns-substitution

Status: open

- **Found by** a model, testing commands.
- **How it showed.** Inside `( ... )`, `$(...)` or a piped loop, an `sh` goes on after a failed `<(...)`. The step fails, but
  only once that subshell has ended.
- **Cause.** The wrapper signals the top shell, and bash takes its trap away in subshells.
- **Tried.** By hand, in plain bash: a subshell that sets the trap again, and is signalled, does stop in time. But bash then no
  longer lets its last program take its place, so `( server ) & kill $!` leaves the server running. That would break sound
  scripts, so it wasn't built in. A script avoids it by writing to a file first.
- **Test.** `checks/open-bugs/tests/sh-subshell-outruns-substitution`, which is expected to fail.
- **Cost.** None.
