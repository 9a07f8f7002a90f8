# reuse-ignores-dropped-job

Status: fixed

Found by a model, testing the fixes of `--reuse`. A job of a linked `each` kept its old pass when the job that it had followed was
dropped from the list. It fell with [reuse-ignores-new-dependency](reuse-ignores-new-dependency.md), whose fix and test it shares: the names
that an item waits for are part of its commands' identity.
