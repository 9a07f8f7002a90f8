# git-plain-web-server-refused

Status: fixed

- **Found by:** a model.
- **How it showed:** `read_git` can't read a repository that is served as plain files, though `git clone` can.
- **Cause:** Every fetch had `--depth=1`, which such a server can't give.
- **Fix:** That of [git-v0-server-refuses-tag](git-v0-server-refuses-tag.md), which asks again with history.
  If the id isn't there either, the message says so, and no longer blames the shallow fetch.
- **Test:** `checks/cases/git-plain-web-server-refused`.
- **Cost:** The mirror of such a server holds history.
