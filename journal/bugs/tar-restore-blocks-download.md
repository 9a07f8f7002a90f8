# tar-restore-blocks-download

Status: fixed
Class: C
Group: 21

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A data folder is backed up and restored with plain `tar` while a run waits for an approval. The run succeeds, but every download is refused, saying that a file which is there and intact "isn't here as the run wrote it".
- **Promise.** A copied data folder still gives finished outputs (docs/service.md, SVC-14).
- **Likely cause.** `first_lacking` in crates/storage/src/status.rs sets `needs_proof` once any output has a label, as those after the restore do. The earlier files of `write_files` have lost their labels and exact times. 0.3.0 was not tried.
- **Fix.** A plain copy strips all that was written before it, and nothing after. So a file needs its label or time only if one in the same or an earlier entry of the journal has a label. An upload in the place of an output is still known by its checksum.
- **Test.** `checks/cases/tar-restore-blocks-download`.
