# untar-link-gets-other-version

Status: open

- **Found by** a model, from a gap that the fix of [untar-link-gets-other-body](untar-link-gets-other-body.md) left.
- **How it shows.** An archive has two versions of one path. With the first left out, its hard link gets the bytes of the second.
- **Cause.** A link knows its file by archive and path, and not by its place in the archive.
- **Tried.** Nothing yet.
