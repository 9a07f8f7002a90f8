# s3-adopted-upload-fails-run

Status: open

- **Found by:** a model, aborting uploads under runs on SeaweedFS and MinIO.
- **How it showed:** An upload that expires after its sink has taken it over, and before it is acknowledged, fails the run.
  `resume` makes it again, but needs `--again` for a `once` or `live` command that the failure stopped.
- **Cause:** A sink looks at its uploads as it takes them and at its end. In between only the root's commit finds a loss, and a
  commit that fails ends the run.
- **Tried:** Nothing. The root would have to withdraw the commit and send the sink back, wherever that is.
  More looks by the sink would only narrow the window, since a state can wait for its acknowledgement while the sink takes no step.
- **Test:** `checks/open-bugs/tests/s3-adopted-upload-fails-run`.
