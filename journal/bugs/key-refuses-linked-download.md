# key-refuses-linked-download

Status: open
Part: 3

- **Found by** a model, testing the fix of `same-key-ignores-new-upload`.
- **How it showed.** The very same `submit --key --download` is refused as "another upload", if the first download went through
  a link into an uploaded folder. It is new in 0.4.0. The same command without `--upload` still gives the run.
- **Promise.** SVC-2.
- **Likely cause.** `Contents::remove_downloaded` (crates/service/src/contents.rs) knows a download only by its path. Likewise,
  once the first upload's parts are gone, `check_same_upload` (queue/repeats.rs) has only its digest, and refuses a repeat
  whose download has replaced an uploaded file.
- **Test.** `checks/open-bugs/tests/key-refuses-linked-download`, which is expected to fail.
