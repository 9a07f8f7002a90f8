# relays-break-older-bash

Status: fixed
Class: C
Group: 3

- **Found by** a model, comparing scripts with bash and 0.5.0. With bash 4.4, a script that named `PIPESTATUS` had a syntax error at `x=$(a | b)`, and every pipeline failed in POSIX mode. It came with the relays, and was never released.
- **Cause.** Up to 5.1, bash misses the end of a `case` in a substitution after `done;;`. Before 5.1, POSIX mode has no `<(...)`.
- **Fix.** The `case` is in braces, and a relay leaves POSIX mode.
- **Test.** By hand, with 4.4.18, 5.0.18 and 5.1.16. CI has no such bash.
