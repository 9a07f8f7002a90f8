# no-stdin-is-a-pipe

Status: fixed

**Found by** a model, testing faults that similar systems have reported.

**How it showed.** A command that is given no `stdin` gets an empty pipe, so tools such as ripgrep search that and not their
folder: a check for forbidden text passes.

**Cause.** Every command got a pipe.

**Fix.** One with no `stdin` gets the null device, as do later steps and services.

**Test.** `attempts::surroundings::a_command_with_no_stdin_reads_the_null_device`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
