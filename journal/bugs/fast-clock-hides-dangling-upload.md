# fast-clock-hides-dangling-upload

Status: fixed
Part: 1

- **Found by** an independent tester of the clients and connectors.
- **How it showed.** The submitter's clock is some seconds ahead of the service's, and a fresh checkout has a link to a folder
  that isn't uploaded. An optional glob or a `try` then finds nothing there, with exit 0. With equal clocks the run fails and
  names the link.
- **Promise.** docs/service.md: "Any run fails if a source's path goes through an uploaded link that leads nowhere only at the
  service."
- **Cause.** `name_of` (crates/state/src/uploaded.rs) takes a file for uploaded only if its modification time, which is the
  submitter's, is before the run's creation. Such a file also loses the checksum that stands in for its change time after a
  restore (from reading). 0.3.0 has no such check, so the control fails there.
- **Fix.** `name_of_link` also takes a link for uploaded if its time is in whole seconds, as every upload's is. A restore or a
  move keeps that, which a change time wouldn't. Plain files are known as before, since stored runs hold their identities.
- **Test.** `an_uploaded_link_that_leads_nowhere_fails_the_run_though_its_time_is_ahead` (crates/cli/tests/service/transfer.rs).
- **Cost.** A dangling link that a command puts straight into the run's own folder passes for an uploaded one if its time is in
  whole seconds.
