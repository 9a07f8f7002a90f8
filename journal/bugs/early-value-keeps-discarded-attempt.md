# early-value-keeps-discarded-attempt

Status: open

- **Found by** a model, from a gap that the fix of [after-keeps-discarded-attempt](after-keeps-discarded-attempt.md) left.
- **How it shows.** A test is `after:` `deploy.stdout | lines() | first()`, worked out on an engine. After a loss the deployment runs again on a new build and prints the same line, and the test keeps its pass. With `first()` on the root it did not show in ten tries.
- **Cause.** Only the end of a stream has its attempt's stamp, so a reader that stops early is known by its bytes alone. By reading, so are the items of an `each` over a command's output.
- **Tried.** Nothing was built. A fresh stamp for a reader that stops early is too little, since a finished one is restored without running. Every position of a nondeterministic stream needs the stamp.
