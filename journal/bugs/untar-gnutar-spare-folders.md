# untar-gnutar-spare-folders

Status: fixed

- **Found by** a model, as what remained after the fix of [untar-bsdtar-folders](untar-bsdtar-folders.md).
- **How it showed.** From an archive of `bsdtar --format=gnutar`, `untar` gave items for folders that weren't empty.
- **Cause.** GNU's form was taken to mean GNU tar's order. The two tools' headers are the same byte for byte.
- **Fix.** Only headers like those of `tar()` are trusted to come depth first.
- **Test.** `meanings::archives::folders_that_bsdtar_lists_together_keep_their_modes_and_are_not_empty`, in
  `crates/cli/tests/runs`.
- **Cost.** From GNU tar's archives too, an empty folder comes after its siblings. Speed not measured.
