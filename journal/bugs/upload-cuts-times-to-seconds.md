# upload-cuts-times-to-seconds

Status: fixed
Class: A
Group: 21

- **Found by** a model, as a tester. It showed every time.
- **How it showed:** `submit --upload` cuts files' times to whole seconds. A source that changed in the same second as its product, as when a script builds and then patches or stamps a version, looks up to date to `make`. The old product is shipped with exit 0, where `run` rebuilds it.
- **Promise:** SVC-9, "Modes, links, hard links, empty folders and times are kept" (`docs/service.md`), and FILE-1, "`make` and `cargo` decide on another engine as they would in one folder".
- **Cause:** `Packing::append_to` in `crates/service/src/archive.rs` writes only GNU headers, whose time is in seconds. `unpack_entry` there already takes a pax `mtime` with a fraction, but the client never sends one. A download lost the fraction too. There `append_backed_up` also divides it away, and `crates/service/src/download.rs` reads only `time_of(header)`.
- **Fix:** Every entry whose time has a fraction gets a pax `mtime`, in uploads and in downloads, and one function reads both. The splitter puts those blocks in the index. Among the bodies they would have made every part of a fresh checkout new.
- **Cost:** 1 KiB more for each entry, which counts towards `--upload-max`. It is compressed in an upload of 1 MiB or more, and not in a download. The time wasn't measured.
- **Test:** `an_upload_and_a_download_keep_the_fractions_of_times` (crates/cli/tests/service/uploads.rs). `the_bodies_have_nothing_of_the_files_times` (crates/service/src/splitting.rs) guards the parts.
