# plainly-killed-server-fails

Status: open
Part: 3
Summary: `read port < <(server)` fails after 10 s if a word such as the `exec` of `docker exec` comes before its `kill`, if that has `-s TERM`, or if it isn't first in its trap. It worked in 0.3.0. Write `exec 3< <(server); read port <&3`.

- **Found by** a model, testing the fix of unsent-kill-hides-failed-substitution.
- **How it showed.** `read port < <(server)` fails after 10 s if a word such as the `exec` of `docker exec` comes before its
  `kill`, if that has `-s TERM`, or if it isn't first in its trap. It worked in 0.3.0. Write `exec 3< <(server); read port <&3`.
- **Promise.** CMD-1.
- **Likely cause.** In `crates/commands/src/script/servers.rs`, `may_leave` counts arguments, and `targets` knows few forms.
- **Test.** `checks/open-bugs/tests/plainly-killed-server-fails`, which is expected to fail.
