# scoped-keys-cannot-read-own-folder

Status: fixed

- **Found by** a model, testing 0.4.0.
- **How it showed.** Keys that were limited to a prefix couldn't read it without a final `/`.
- **Cause.** The glob listed the folder above, to learn whether the name is an object or a folder.
- **Fix.** If that is denied, it lists the name as a folder.
- **Test.** `keys_that_may_list_only_below_a_folder_can_name_it_without_a_slash` (crates/storage/tests/remote/scripted.rs).
