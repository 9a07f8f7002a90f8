# other-acls-not-read

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Only POSIX ACLs narrow a copy's mode, against FILE-8. Not tried.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
