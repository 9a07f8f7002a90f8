# restored-state-repeats-stdout

Status: fixed

Found by a model, testing state.

**How it showed.** A restored state folder, resumed with `>>` to the same file, prints again all that came after its
backup, although it knows the file and could compare it.

**Cause.** A file that went on beyond what the folder had acknowledged was given up on.

**Fix.** The file is labelled with the run and how much it has printed. A replay is compared with that part, and ends as
`diverged` if it differs. The label also tells the run's bytes from what another program has added, so that isn't
refused. With no label, equal bytes are skipped and others appended.

**Test.** `a_restored_folder_compares_what_the_file_already_has` and
`a_restored_folder_adds_nothing_to_a_file_that_it_contradicts`, in `crates/cli/tests/runs/saving/printing.rs`.

**Cost.** A file behind `stdout` carries the attribute `user.offshoot`, which is set at each write. Speed not measured.
