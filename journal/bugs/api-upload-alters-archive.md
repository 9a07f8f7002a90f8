# api-upload-alters-archive

Status: fixed
Part: 1

- **Found by** an independent tester of the clients and connectors.
- **How it showed.** An archive from `tar --sparse --format=pax` is sent to `POST /v1/uploads`. Its sparse file arrives under
  another name and with other bytes, and the run succeeds. A name with `..` and all that follows a first archive are dropped,
  also with no word.
- **Promise.** SVC-9, and docs/service.md: an upload is "a tar archive". LIM-6: a bad tar gets a message.
- **Cause.** `unpack` and `unpack_entry` (crates/service/src/archive.rs) ignore `GNU.sparse.*` attributes, return `Ok` for a
  name with `..`, and make a plain file of a pipe. `read` discards what follows the first block of zeros. `untar` handles or
  refuses each of these. 0.3.0 has it too.
- **Fix.** `unpack` refuses a sparse file in the pax format, a name with `..`, an entry that is no file, folder or link, and
  anything but zeros after the archive's end. Uploads are read through `OneLineAttributes` too, as in
  [image-attribute-hides-long-name](image-attribute-hides-long-name.md).
- **Test.** `an_archive_arrives_as_it_was_packed_or_is_refused` (crates/cli/tests/service/transfer.rs).
- **Cost.** A run with such an archive is `invalid`, even if an earlier release has queued it. So is one with over 1 MiB of pax
  attributes for an entry. `submit` makes none of these.
