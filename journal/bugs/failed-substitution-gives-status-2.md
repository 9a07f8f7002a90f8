# failed-substitution-gives-status-2

Status: fixed
Class: A
Group: 3

- **Found by** a model, running tests with stalled threads: `cat <(cat <(exit 4)) <(true)` failed with 2.
- **Cause.** Bash 5.2 reads a trap that is due just before a substitution as that substitution's text, and exits with 2.
- **Fix.** The note's status is the step's, whatever the shell has exited with.
- **Test.** `a_failed_substitution_gives_its_own_status_whatever_the_shell_exits_with`, in which the script's own trap exits with 2. Bash's race can't be had at will.
