# edited-upload-unnoticed

Status: fixed

- **Found by:** a model, fixing a related bug.
- **How it showed:** An edit of a service's copy of an uploaded file that keeps its size and time goes unnoticed, so two reads
  in one run differ.
- **Cause:** An uploaded file was known only by its size and time, since a restore doesn't keep its change time.
- **Fix:** The journal has its checksum. A root compares that whenever it opens the file with a change time that it hasn't seen.
- **Test:** `checks/cases/edited-upload-unnoticed`.
- **Cost:** Each root reads an uploaded file once more, whole, if it opens it. Not measured.
