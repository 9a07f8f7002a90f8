# upload-leaves-link-dangling

Status: fixed

- **Found by:** a model.
- **How it showed:** A link that leads out of an upload dangles at the service, so a glob with `links_to` misses its files,
  with exit 0.
- **Cause:** A link travels as a link, and a glob finds nothing behind one that dangles.
- **Fix:** If the program has `links_to`, `submit` refuses a link to a folder that the upload lacks, and says to upload that
  too.
- **Test:** `checks/cases/upload-leaves-link-dangling`.
- **Cost:** Such a link is refused even if no glob goes through it.
