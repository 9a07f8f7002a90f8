# s3-changed-glob-diverges

Status: fixed

Found by a model, testing connectors.

**How it showed.** An object that was added between a run and its `resume` ended the run as `diverged`, and blamed a
sound command.

**Cause.** That of [one-glob-two-listings](one-glob-two-listings.md).

**Fix.** As there.

**Test.** As there.

**Cost.** As there.
