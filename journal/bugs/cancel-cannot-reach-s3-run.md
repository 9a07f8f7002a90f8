# cancel-cannot-reach-s3-run

Status: fixed
Class: A
Group: 10

- **Found by** a model. `cancel s3://...` from another folder failed, and the run went on to deploy.
- **Cause.** Only the local folder had the root's address.
- **Fix.** `cancel` leaves a note for that one root (`run/src/cancels.rs`), which reads it after each answered ask. The root says there that it has
  heard, and later how it has ended. A service's root refuses, since its service would only start another. With no answer in a lease, `cancel` fails, and the note stands.
- **Cost.** One more read for each ask. It takes up to a quarter of a lease.
- **Test.** `a_cancel_from_another_folder_reaches_the_root_but_leaves_a_services_run_alone`.
