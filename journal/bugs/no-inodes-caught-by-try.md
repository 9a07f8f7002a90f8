# no-inodes-caught-by-try

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** `try` caught a command that had run its scratch disk out of inodes, logged that, and tidied up.
- **Cause.** Only free bytes decided whether the disk was probed, and whether the log was believed.
- **Fix.** A disk that is seen with under 32,768 free inodes is probed, and the log is believed.
- **Test.** `attempts::forced_ends::a_scratch_disk_that_ran_out_of_inodes_is_blamed`, in `crates/cli/tests/runs`.
- **Cost.** One more system call for each measurement, and four probes a second on such a disk. Speed not measured.
