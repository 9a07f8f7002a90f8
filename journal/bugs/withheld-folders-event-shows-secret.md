# withheld-folders-event-shows-secret

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** `folders_withheld` and `status` gave a stray file's name with the secret in it. So did a tag or a path that held one.
- **Cause.** Text was masked where it was made, and these places were missed.
- **Fix.** Every text in an event, a reply or a warning is masked as it leaves the root, in `engine/src/outward.rs`. A run whose
  needs hold a secret keeps its root while it waits, since the service would show those.
- **Test.** `checks/cases/withheld-folders-event-shows-secret`, and `a_secret_in_the_needs_of_a_run_that_waits_shows_nowhere`.
