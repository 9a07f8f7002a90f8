# submit-drops-input-read-by-path

Status: fixed
Class: A
Group: 24

- **Found by** a model, testing the fix of [submit-drops-piped-input](submit-drops-piped-input.md). It showed every time.
- **How it showed:** `dump | offshoot submit save.flow path=/dev/stdin --wait` read nothing, and exited with 0.
- **Cause:** A served root's standard input is its lock, which is an empty plain file, so `read` took it.
- **Fix:** At a service, `read` fails, past any `try`, on a name that stands for an open file.
- **Test:** `no_open_file_of_the_services_passes_for_the_submitters_input` (crates/cli/tests/service/repeats.rs).
