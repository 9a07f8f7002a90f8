# restored-run-ignores-resume

Status: fixed

- **Found by** a model, testing restores of the replicas' database.
- **How it showed.** A restored database lacks some resumes of a failed run. As many later `submit --resume` are confirmed but run
  nothing, and report the old failure as new, though its cause is mended. So too for a run that its key has brought back.
- **Cause.** The row counted fewer terms than the store, so an old term's ending passed for that of the new request.
- **Fix.** A resume first brings the row up to the store's last term, if that has ended without success.
- **Test.** `a_resume_is_not_given_the_failure_of_a_forgotten_one` (crates/cli/tests/service/forgotten.rs).
- **Cost.** A few more reads of the store for each resume.
