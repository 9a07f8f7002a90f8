# untar-refuses-late-hard-link

Status: fixed

- **Found by:** a model, testing the fix of [untar-link-wrong-bytes-past-limits](untar-link-wrong-bytes-past-limits.md). No
  release had it.
- **How it showed:** Behind 400,000 entries, none of them repeated, a sound hard link failed the run if it passed a `filter`.
- **Cause:** The filter of paths is small enough for a saved state. Once it was full, every path looked like a repeat.
- **Fix:** Once no state can be saved anyway, further paths go into a larger filter. The limit is now about 2 million entries.
- **Test:** `a_link_never_has_the_version_of_a_later_file_however_long_the_archive`
  (crates/builtins/src/files/untar/versions.rs), with a million entries.
- **Cost:** 2 MiB for such an `untar`, from about 50,000 entries on.
