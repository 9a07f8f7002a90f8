# untar-link-gets-other-body

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** A hard link from `untar` got the bytes of a patched file, or of another archive's, with exit 0.
- **Cause:** A link with no body was bound to whatever had the path that it names.
- **Fix:** Each call of `untar` has an origin of its own, made from its place in the graph. `tar`, the sorting built-ins, a
  command's `files` and `write_files` bind a link only to a file of that origin, and fail otherwise. `write_files` journals
  each unpacked path, so that `resume` refuses too.
- **Test:** `a_hard_link_from_an_archive_never_gets_another_files_bytes` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** A new refusal, which spares stored runs. One journal entry for each unpacked file that is saved. Past 262,144
  unpacked files in one command's folder, later ones aren't checked. Two versions of one path in one archive still count as
  one. Speed not measured.
