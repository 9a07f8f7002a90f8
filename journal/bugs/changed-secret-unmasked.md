# changed-secret-unmasked

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A step writes a secret into a file, and a later one prints that, masked, and fails. `resume` is given
  another value for the secret. The step gets the saved file again, and the log now shows the first value.
- **Likely cause.** crates/run/src/secrets.rs:44 reads the secrets afresh, and only those values are masked. Nothing notices
  that saved outputs were made with others.
- **Elsewhere.** a service's own secret that is replaced while a run waits for an approval; a command's checkpoint.
- **Tried.** Nothing yet.
- **A fix to try.** keep a slow, salted hash of each secret. If one has changed while a saved output of a step that had it is
  still needed, refuse unless the user agrees.
- **Mind.** a `resume` with a renewed secret is ordinary, and must go on working. Refuse only if a saved output that is still
  needed was seen to hold the old value, as `--reuse` already finds out.
- **Test.** `checks/open-bugs/tests/changed-secret-unmasked`, which is expected to fail.
