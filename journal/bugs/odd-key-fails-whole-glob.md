# odd-key-fails-whole-glob

Status: fixed
Class: C
Group: 16

- **Found by** a model, as a tester. It showed every time. Listings with a tab, a line end, a carriage return or DEL failed on SeaweedFS and on MinIO.
- **Promise:** FILE-4, an exclusion leaves its matches out. S3-4 lets `read_files` fail on "a key that can't be a path", but this one is a path on a disk, and isn't wanted.
- **Cause:** `Object::list` in `crates/s3/src/listing.rs` takes pages from `object_store`, which refuses a whole page if `Path::parse` refuses one of its keys. The glob never sees it.
- **How it showed.** One key with a control character fails `read_files` on its folder, although the glob doesn't match it, and `exclude` doesn't help. A folder that was synced from macOS has such a file, `Icon\r`, if it has an icon.
- **Fix.** Listings are read as plain text (`crates/s3/src/page.rs`). A key with a control character fails only a glob that takes it.
- **Test.** `checks/cases/odd-key-fails-whole-glob`.
