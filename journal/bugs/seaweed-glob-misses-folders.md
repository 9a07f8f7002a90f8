# seaweed-glob-misses-folders

Status: limit

- **Found by** a model.
- **How it showed.** On SeaweedFS, `**` leaves out what another program has put in a folder called `.uploads` or
  `NAME.versions`, with exit 0 and no word.
- **Likely cause.** the server leaves such folders out of the listings that crates/sources/src/remote/listing.rs asks for.
- **Elsewhere.** MinIO, below a key that another program made an object.
- **Tried.** Both versions of the listing and the listing of versions, with and without a delimiter, with another delimiter, and
  with a longer prefix. SeaweedFS 4.18 shows such a folder in none, so no client can learn of it.
- **Why it stays.** The server hides these folders from every client. `read` finds such an object by its name, and so does a glob
  that has the folder among its fixed ones. It has not been reported to SeaweedFS.
- **Test.** None, since nothing can be expected.
