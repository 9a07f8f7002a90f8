# submit-drops-piped-input

Status: fixed
Class: A
Group: 24

- **Found by** a model, as a tester. It showed every time, with a pipe and with a file as the input.
- **How it showed:** `dump | offshoot submit save.flow --wait` gives the program's `stdin()` nothing, and doesn't say so. The run succeeds, and replaces the last good output with an empty one.
- **Promise:** SVC-4, `--wait` "prints what `offshoot run` would". `docs/service.md` does say "Its `stdin()` is empty", so this is the stated contract, but it loses data under default settings. `resume` already refuses to let no input pass for an empty one.
- **Cause:** `submission` in `crates/cli/src/commands/submit.rs` has the compiled program, and looks neither at whether that calls `stdin()` nor at its own input.
- **Fix:** `submit` refuses a program that calls `stdin()` unless its own input is empty for certain, as `/dev/null` or an empty file is. Then `run` would do the same. So it needs no new option, and a job under cron goes on working.
- **Test:** `a_program_that_reads_its_input_is_submitted_only_with_an_empty_one` (crates/cli/tests/service/repeats.rs).
