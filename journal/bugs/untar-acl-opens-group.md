# untar-acl-opens-group

Status: fixed

- **Found by** a model, testing archives.
- **How it showed.** A file of mode 600 that an ACL shared with one user came out of `untar` as 640.
- **Cause.** The group bits of its header are the ACL's mask, and `untar` passed over the ACL.
- **Fix.** `untar` narrows the mode by the rule of `read_files`, for an ACL in text or as an extended attribute.
  Runs of earlier releases keep their bytes.
- **Test.** `meanings::archives::an_archived_acl_narrows_the_mode`, in `crates/cli/tests/runs`.
- **Cost.** The saved state has one more part.
