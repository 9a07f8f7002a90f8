# key-change-needs-untold-restart

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The manual's steps for changing the key for secrets name no restart, but the file is read only at the
  start. So after those steps the service still encrypts with the key that is gone, and its next start loses those secrets.
- **Likely cause.** crates/service/src/queue/mod.rs:129 reads the file once.
- **Elsewhere.** with replicas, the proof of the key in `settings` is still under the old one (opening.rs:70), so then no
  replica starts at all.
- **Tried.** Nothing yet.
- **A fix to try.** read the file again when it changes, as `TokenFile` does. If the manual is mended instead, drop this
  case.
- **Test.** `checks/open-bugs/tests/key-change-needs-untold-restart`, which is expected to fail.
