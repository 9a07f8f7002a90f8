# refused-request-caught-without-root

Status: open
Class: A
Group: 20
Summary: Where Offshoot runs as an ordinary user, as root without `CAP_SYS_ADMIN` (as in most containers), inside another run's command, or not on Linux 5.7 or later, a command that reserves more room than the scratch disk has, in one request, fails in a way that `try` takes for its own fault. Ask for `disk`, or in the first two cases run Offshoot under `setpriv --no-new-privs`.

- **Found by** a model, as what remains of [silent-refused-write-caught](silent-refused-write-caught.md).
- **Cause.** The kernel keeps no record of such a refusal, and gives an ordinary user no seccomp filter. Nor does it give a second
  listener to a process that has one, as under WSL's mirrored networking. Only x86-64 and ARM64 have the filter.
- **Other forms.** A model saw the same verdict under `setpriv --bounding-set -sys_admin`, and in a run that a command had started.
- **Tried.** With `no_new_privs` the filter works for any user. But a setuid `id -u` then gave 65534 in place of 0, so `sudo` would
  stop working in every command. A user namespace does the same.
- **Test.** `checks/open-bugs/tests/refused-request-caught-without-root`, which is expected to fail.
