# retain-removes-edited-object

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** In a bucket, `retain` removes an object that was edited by a tool that keeps metadata. On a disk an edited
  file stays.
- **Cause:** The removal went by the stamp alone.
- **Fix:** It also wants the ETag that its put gave, or else reads the object back.
- **Test:** checks/cases/retain-removes-edited-object.
- **Cost:** A new root downloads the objects that were retained when it began.
