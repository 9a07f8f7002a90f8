# unreadable-output-breaks-service

Status: fixed
Class: B
Group: 21

- **Found by** a model.
- **How it showed.** A service that isn't root can't deliver a tree with a file or folder that its owner can't read, such as
  `etc/shadow` with mode 0, although `write_files` saves it. With state in a bucket the run fails, and otherwise its download
  does.
- **Likely cause.** crates/state/src/own_folder/backup.rs:106,159, and the packing in crates/service/src/archive.rs, open
  outputs after the sink has closed them.
- **Elsewhere.** own_folder/restore.rs:80. And `PackedOutputs::save`, whose error would stop every start of a move to
  replicas.
- **Fix.** Backups, downloads and their checks read through `OwnedTree`, which opens such an entry to its owner for one call ([rule-trees](../rule-trees.md)). `submit --download` syncs a shut folder with its whole disk. A backup reads such a file again each time, since its change time moves.
- **Test.** `checks/cases/unreadable-output-breaks-service`.
