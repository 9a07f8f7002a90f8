# trace-enters-pipe

Status: fixed
Class: A
Group: 3

- **Found by** a model, comparing scripts with bash and 0.5.0. With `BASH_XTRACEFD=4` and `set -x`, lines of the trace were mixed into the data of each pipe, with exit 0. It came with the relays, and was never released.
- **Cause.** A relay put its output on descriptor 4 before it turned the trace off. Likewise a printer took descriptor 9, so `cat /dev/fd/9 | sort` failed, and a function named `exec` ran in the relay.
- **Fix.** The relay turns the trace off first, and drops such functions. A printer takes a descriptor that is free.
- **Test.** `relays_and_printers_take_no_descriptor_of_the_script` and `a_relay_calls_no_function_of_the_script`.
