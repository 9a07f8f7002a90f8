# inner-volume-fills-holes

Status: open
Class: C
Group: 21
Summary: `write_files` saves onto a volume that is mounted below its folder. A sparse file loses its holes there, so it no longer fits.

- **Found by** a model.
- **How it showed.** `write_files` saves onto a volume that is mounted below its folder. A sparse file loses its holes there,
  so it no longer fits.
- **Likely cause.** `Placing::carry_over` copies with `std::io::copy` (crates/sinks/src/placing.rs:296).
- **Elsewhere.** its branch for symbolic links (:289) drops their times (seen). `publish_copy` and `give_rights_of_new` use
  the same copy (read).
- **Tried.** Nothing yet.
- **A fix to try.** copy only the data's extents and set the length. Give a link its time.
- **Test.** `checks/open-bugs/tests/inner-volume-fills-holes`, which is expected to fail.
