# plainly-killed-server-fails

Status: fixed

- **Found by** a model, testing the fix of unsent-kill-hides-failed-substitution.
- **How it showed.** `read port < <(server)` fails after 10 s if a word such as the `exec` of `docker exec` comes before its
  `kill`, if that has `-s TERM`, or if it isn't first in its trap. It worked in 0.3.0. Write `exec 3< <(server); read port <&3`.
- **Promise.** CMD-1.
- **Fix.** [The rule for scripts](../rule-scripts.md). A substitution is always waited for, whatever its `kill` looks like, and the message gives the form that works.
