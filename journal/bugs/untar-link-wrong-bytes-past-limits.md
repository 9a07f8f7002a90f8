# untar-link-wrong-bytes-past-limits

Status: fixed

- **Found by:** a model.
- **How it showed:** An archive has a file, a hard link to it, and a newer version that `tar -r` added. A filter drops the old
  version. Behind 100,000 other entries, the link gets the bytes of the newer one, with exit 0.
- **Cause:** Past 2,048 possible repeats, `untar` gave all versions of a path one number. Past 262,144 files, a command's folder
  checked no link.
- **Fix:** Where entries may be parted, the list holds 262,144, and a link beyond it matches no file. A command's folder
  remembers every unpacked file.
- **Test:** `a_link_never_has_the_version_of_a_later_file_however_long_the_archive`
  (crates/builtins/src/files/untar/versions.rs) and `a_link_names_no_other_archives_file_however_many_came_before`
  (crates/filetree/src/unpacked.rs).
- **Cost:** Such an `untar` has no checkpoint from about 50,000 entries to the archive's end, and its hard links fail from about
  2 million. Laying out takes memory for each unpacked file.
