# tar-opens-private-folder

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** A folder of mode 700 was unpacked as 755, if its first file came from `file()`.
- **Cause:** A folder's entry was written only at its first file, which may know no mode.
- **Fix:** `tar` remembers which open folders have had an entry, and writes one at the first file that knows the mode. Stored
  runs keep their bytes.
- **Test:** `tar_has_a_folders_mode_although_its_first_file_is_new` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** Other bytes for such streams. Speed not measured.
