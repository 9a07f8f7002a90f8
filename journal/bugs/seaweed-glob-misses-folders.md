# seaweed-glob-misses-folders

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** On SeaweedFS, `**` leaves out what another program has put in a folder called `.uploads` or
  `NAME.versions`, with exit 0 and no word.
- **Likely cause.** the server leaves such folders out of the listings that crates/storage/src/remote/listing.rs asks for.
- **Elsewhere.** MinIO, below a key that another program made an object.
- **Tried.** Nothing yet.
- **A fix to try.** no whole fix is possible in a client, since `NAME.versions` can't be guessed. `.uploads` can be listed by
  name. Otherwise warn once when `**` meets this server.
- **Test.** `checks/open-bugs/tests/seaweed-glob-misses-folders`, which is expected to fail.
