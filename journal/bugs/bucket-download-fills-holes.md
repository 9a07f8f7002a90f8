# bucket-download-fills-holes

Status: fixed
Class: C
Group: 21

- **Found by** a model, testing the clients.
- **How it showed.** If a service keeps its state in a bucket, `submit --download` fills the holes of a sparse output, so a disk
  image of 4 KiB takes 100 MiB. With local state they stay holes.
- **Promise.** FILE-1.
- **Likely cause.** `append_backed_up` (crates/service/src/archive.rs) packs every file as a plain entry, though the backup
  knows its holes.
- **Fix.** A backup ends its extents at holes, and both kinds of download write a file with one function, which lists them.
- **Test.** `checks/cases/bucket-download-fills-holes`.
