# default-resume-mixes-zones

Status: fixed

**Found by** a model, testing others' leads.

**How it showed.** Commands take `TZ` and the locale from whichever process starts them, so a `resume` from another shell
writes one output in two zones, with exit 0.

**Cause.** Each engine passed on its own variables.

**Fix.** The run's record has the first root's, which engines get in their ticket. A run with no such record uses those of
the root that resumes it.

**Test.** `attempts::surroundings::commands_keep_the_first_roots_zone_and_locale`, in `crates/cli/tests/runs`.

**Cost.** The record and the ticket have one more field. A host needs the root's locale installed. Speed not measured.
