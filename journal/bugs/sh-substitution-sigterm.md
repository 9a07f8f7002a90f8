# sh-substitution-sigterm

Status: fixed

**Found by** a model, testing commands.

**How it showed.** A program in `<(...)` that is killed by SIGTERM half-way counts as a success: its cut-off output is
saved, and cached for later runs.

**Cause.** The wrapper forgave every 143, to allow for the script's own `kill $!`.

**Fix.** It forgives only a stop that came through its own trap.

**Test.** Cases in `script::tests::a_failed_process_substitution_stops_the_script_wherever_a_failed_command_would`, in
`crates/commands`.

**Cost.** A script that stops such a program by its name now fails. Speed not measured.
