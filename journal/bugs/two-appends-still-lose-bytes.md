# two-appends-still-lose-bytes

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** On a disk with no extended attributes, two runs that begin to `append` to one new file together can both
  exit with 0, and the bytes of one are gone.
- **Cause:** The look at the empty file, the rename over it and the first write were three steps with nothing held between them.
- **Fix:** The look and the rename are under the name's lock, and the new file is locked from before its rename until its first
  bytes are in.
- **Test:** checks/cases/two-appends-still-lose-bytes.
- **Cost:** Not measured.
