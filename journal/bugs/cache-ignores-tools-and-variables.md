# cache-ignores-tools-and-variables

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A cached command's key leaves out the program that `exec` names, and the variables that it inherits.
After either has changed, the run gives the old result with exit 0.

**Cause.** The key had only what the program gives a command.

**Fix.** For a command on the root's machine, it has the hash of the file that each step starts, and the variables of
`OFFSHOOT_PASS_ENV`. `cache-ignores-tools-of-scripts` is what is left.

**Test.** `checks/cases/cache-ignores-tools-and-variables`.

**Cost.** Each such file is read once in a run. A passed variable that differs in every run leaves no hits.
