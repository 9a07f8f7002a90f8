# submit-fails-at-own-dangling-link

Status: fixed

- **Found by:** a model, testing the fix of `upload-link-still-dangles`.
- **How it showed:** A glob with `optional: true` goes through an uploaded link to a folder that hasn't been built yet. `run`
  finds no files and succeeds, but `submit` fails.
- **Cause:** The root wasn't told which links dangle for the submitter too.
- **Fix:** Such a link has a comment in the upload. Unpacking lists them beside the run's own folder, and the root lets those
  pass. That includes a link whose target lies below a plain file.
- **Test:** `checks/cases/submit-fails-at-own-dangling-link`.
- **Cost:** 1 KiB of the upload for each such link.
