# s3-adopted-upload-fails-run

Status: fixed

- **Found by:** a model, aborting uploads under runs on SeaweedFS and MinIO.
- **How it showed:** An upload that expires after its sink has taken it over, and before it is acknowledged, fails the run.
  `resume` makes it again, but needs `--again` for a `once` or `live` command that the failure stopped.
- **Cause:** A sink looks at its uploads as it takes them and at its end. In between only the root's commit finds a loss, and a
  commit that fails ends the run.
- **Fix:** Before a group with a perishable connection sends a cut to be committed, the root looks at the uploads that it names.
  If one has gone, the sink starts again, and finds that out as it always could. After three losses at one place the commit fails.
- **Rejected:** More looks by the sink, which takes no step while its state waits. And having the root withdraw a commit, since
  every engine on its way has kept it by then.
- **Cost:** One more request for each upload. One that expires in the moment between that and its completion still needs `resume`.
- **Test:** `an_upload_that_expires_before_its_acknowledgement_is_made_again_while_the_sink_goes_on`, in
  crates/cli/tests/runs/transfers/staging.rs.
