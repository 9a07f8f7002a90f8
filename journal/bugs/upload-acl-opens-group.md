# upload-acl-opens-group

Status: fixed

- **Found by** a model, testing the service.
- **How it showed.** A file of mode 600 that an ACL shared with one user came back from `submit --upload --download` as 640.
- **Cause.** The archive had the raw mode, whose group bits are the ACL's mask.
- **Fix.** It has the mode that `read_files` would give.
- **Test.** `an_upload_is_open_to_nobody_whom_its_acl_shuts_out`, in `crates/cli/tests/service/downloads.rs`.
- **Cost.** One more system call for each file. A sparse file with an ACL travels with its zeros. Speed not measured.
