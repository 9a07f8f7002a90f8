# inner-volume-fills-holes

Status: fixed
Class: C
Group: 21

- **Found by** a model.
- **How it showed.** `write_files` saves onto a volume that is mounted below its folder. A sparse file loses its holes there,
  so it no longer fits.
- **Likely cause.** `Placing::carry_over` copies with `std::io::copy` (crates/sinks/src/placing.rs:296).
- **Elsewhere.** its branch for symbolic links (:289) drops their times (seen). `publish_copy` and `give_rights_of_new` use
  the same copy (read).
- **Fix.** `copy_content` of `filetree` leaves holes open, for the sinks and for every hard link that has to become a copy. A carried link keeps its time.
- **Test.** `checks/cases/inner-volume-fills-holes`.
