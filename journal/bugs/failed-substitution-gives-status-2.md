# failed-substitution-gives-status-2

Status: open
Part: 3
Summary: `cat <(cat <(exit 4)) <(true)` can fail with status 2 instead of 4.

- **Found by** a model, running tests with stalled threads.
- **How it showed.** `cat <(cat <(exit 4)) <(true)` can fail with status 2 instead of 4.
- **Likely cause.** Bash 5.2 reads a trap that is due just before a substitution as that substitution's text. A `)` in an unused here-document of the trap cured it in plain bash, with a warning.
- **Test.** None shows it at will. `a_failed_process_substitution_stops_the_script…` did by chance.
