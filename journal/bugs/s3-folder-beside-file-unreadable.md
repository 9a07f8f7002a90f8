# s3-folder-beside-file-unreadable

Status: open

Found by a model, testing connectors.

**How it showed.** On SeaweedFS, a `**` over a folder of more than 8,192 objects fails if it has a sibling such as
`frames.json`.

**Cause.** That store lists `a/b` before `a.txt`, and the window that sorts keys holds 8,192.

**Tried.** Nothing, for lack of time. It would have to list level by level, at a request for each folder.

**Test.** None yet.
