# unreadable-output-breaks-service

Status: open
Class: B
Group: 21
Summary: A service that isn't root can't deliver a tree with a file or folder that its owner can't read, such as `etc/shadow` with mode 0, although `write_files` saves it. With state in a bucket the run fails, and otherwise its download does.

- **Found by** a model.
- **How it showed.** A service that isn't root can't deliver a tree with a file or folder that its owner can't read, such as
  `etc/shadow` with mode 0, although `write_files` saves it. With state in a bucket the run fails, and otherwise its download
  does.
- **Likely cause.** crates/state/src/own_folder/backup.rs:106,159, and the packing in crates/service/src/archive.rs, open
  outputs after the sink has closed them.
- **Elsewhere.** own_folder/restore.rs:80. And `PackedOutputs::save`, whose error would stop every start of a move to
  replicas.
- **Tried.** Nothing yet.
- **A fix to try.** open such entries to their owner while reading, as the sinks do, or keep them open in a run's own folder
  and record the mode.
- **Test.** `checks/open-bugs/tests/unreadable-output-breaks-service`, which is expected to fail.
