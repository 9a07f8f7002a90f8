# two-appends-lose-bytes

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** Two runs that began to `append` to one new file together both exited with 0, and one's bytes were gone.
- **Cause:** One found the other's file empty, and renamed its own over it a whole commit later.
- **Fix:** Without `replace`, an empty file is taken over where it stands: it is checked and labelled under the lock that its
  writer takes. Where there are no labels, or the file has other names, it is still replaced, after a second look just before
  the rename.
- **Test:** `an_append_does_not_put_another_file_in_the_place_of_an_empty_one` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** None. Speed not measured.
