# s3-empty-file-refused

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** Garage refuses a part of no bytes, so no tree with an empty file could be written there.
- **Fix.** If that part is refused, the upload stays without parts. The root puts the object when it would have completed it,
  unless the upload has been aborted. Stores that take the part see no change. An empty version of `publish` still goes as a part.
- **Test.** `an_empty_file_is_put_where_an_empty_part_is_refused`, in `crates/storage/tests/remote/scripted.rs`. It was also tried
  on a real Garage.
