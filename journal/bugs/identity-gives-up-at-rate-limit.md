# identity-gives-up-at-rate-limit

Status: fixed
Class: C
Group: 6

- **Found by** a model.
- **How it showed.** A proxy's 429 failed the run at once.
- **Cause.** Only 5xx was waited out.
- **Fix.** It uses `is_passing`, as other clients do.
- **Test.** `checks/cases/identity-gives-up-at-rate-limit`.
