# untar-loses-folder-times

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Nested folders lose their times if an archive lists all folders first. Seen once.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
