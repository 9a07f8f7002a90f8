# seaweed-glob-misses-folders

Status: open
Part: 1
Summary: On SeaweedFS, `**` leaves out what another program has put in a folder called `.uploads` or `NAME.versions`, with exit 0 and no word.

- **Found by** a model.
- **How it showed.** On SeaweedFS, `**` leaves out what another program has put in a folder called `.uploads` or
  `NAME.versions`, with exit 0 and no word.
- **Likely cause.** the server leaves such folders out of the listings that crates/storage/src/remote/listing.rs asks for.
- **Elsewhere.** MinIO, below a key that another program made an object.
- **Tried.** Both versions of the listing and the listing of versions, with and without a delimiter, with another delimiter, and
  with a longer prefix. SeaweedFS 4.18 shows such a folder in none, so no client can learn of it.
- **A fix to try.** no whole fix is possible in a client, since `NAME.versions` can't be guessed. `.uploads` can be listed by
  name. Otherwise warn once when `**` meets this server.
- **Test.** `checks/open-bugs/tests/seaweed-glob-misses-folders`, which is expected to fail.
