# odd-key-fails-whole-glob

Status: open
Class: C
Group: 16
Summary: One key with a control character fails `read_files` on its folder, although the glob doesn't match it, and `exclude` doesn't help. A folder that was synced from macOS has such a file, `Icon\r`, if it has an icon.

- **Found by** a model, as a tester. It showed every time. Listings with a tab, a line end, a carriage return or DEL failed on SeaweedFS and on MinIO.
- **Promise:** FILE-4, an exclusion leaves its matches out. S3-4 lets `read_files` fail on "a key that can't be a path", but this one is a path on a disk, and isn't wanted.
- **Cause:** `Object::list` in `crates/s3/src/listing.rs` takes pages from `object_store`, which refuses a whole page if `Path::parse` refuses one of its keys. The glob never sees it.
- **A fix to try:** Read listings' keys as plain text, and refuse an odd one only when the glob takes it.
- **Test:** `checks/open-bugs/tests/odd-key-fails-whole-glob`, which is expected to fail. No fix was tried: `Object` holds its key as that library's `Path`, so it takes a listing of our own.
