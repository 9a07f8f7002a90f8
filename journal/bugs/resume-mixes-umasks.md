# resume-mixes-umasks

Status: fixed

- **Found by** a model, testing resumed runs.
- **How it showed.** A run begun under umask 077 and resumed under 022 saved some files as 600 and others as 644. A host's umask changed
  the modes of kept files.
- **Cause.** Each engine had the umask of whichever process started it.
- **Fix.** The run's record has the first root's. Each later root takes it, and so does each engine, from its ticket.
  A run with no such record uses that of the root that resumes it.
- **Test.** `attempts::surroundings::commands_and_sinks_keep_the_first_roots_umask`, in `crates/cli/tests/runs`.
- **Cost.** The record and the ticket have one more field. A host's umask no longer applies to commands.
