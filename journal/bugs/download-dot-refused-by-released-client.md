# download-dot-refused-by-released-client

Status: fixed

- **Found by** a model, trying to break the fix of [download-opens-private-folder](download-opens-private-folder.md).
- **How it showed.** The `submit --download` of `7c2986b` got nothing from a program with `write_files(".")`.
- **Cause.** That fix added an entry `.` to the archive, which the older client refuses.
- **Fix.** The entry is sent only if the request has `top=true`.
- **Test.** `an_archive_has_an_entry_for_its_top_only_on_request`, in `crates/cli/tests/service/downloads.rs`.
- **Cost.** An older client still has the earlier bug.
