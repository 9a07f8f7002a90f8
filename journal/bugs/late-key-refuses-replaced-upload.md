# late-key-refuses-replaced-upload

Status: open
Class: C
Group: 24
Summary: A download has replaced an uploaded file, and the service has since dropped the upload, after 30 hours. The very same `submit --key` is then refused as "another upload". Without `--upload` it still gives the run.

- **Found by** a model, fixing a related bug.
- **How it showed.** A download has replaced an uploaded file, and the service has since dropped the upload, after 30 hours. The
  very same `submit --key` is then refused as "another upload". Without `--upload` it still gives the run.
- **Likely cause.** `check_same_upload` (crates/service/src/queue/repeats.rs) then has only the first upload's digest, from
  which it can't take the replaced file.
- **Test.** `checks/open-bugs/tests/late-key-refuses-replaced-upload`, which is expected to fail.
