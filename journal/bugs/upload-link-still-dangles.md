# upload-link-still-dangles

Status: fixed

- **Found by:** a model, testing the fix of `upload-leaves-link-dangling`.
- **How it showed:** A glob with `optional: true` has a link among its fixed folders, and the upload lacks what that leads to.
  `run` finds the files, but `submit` finds none, with exit 0. A link that leaves the upload and comes back by name does the
  same.
- **Cause:** Only `submit` looked for such links, and only for programs with `links_to`.
- **Fix:** The root fails by name when a source's path goes through an uploaded link that leads nowhere. No `try` catches that.
- **Test:** `checks/cases/upload-link-still-dangles`.
- **Cost:** It caused `submit-fails-at-own-dangling-link`.
