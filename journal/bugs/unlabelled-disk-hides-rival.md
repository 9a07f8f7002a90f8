# unlabelled-disk-hides-rival

Status: fixed
Class: A
Group: 22

- **Found by** a model, on 0.5.0.
- **How it showed.** Where a rename isn't a change, a rival that staged before this run began is missed.
- **Fix.** An old file was excused as having come with its folder, on a guess from its times. The run now notes the inode of each folder that it publishes in, and excuses no file in that same folder (`crates/state/src/homes.rs`). It held on disks with labels too. What is left is [rival-in-swapped-folder-missed](rival-in-swapped-folder-missed.md).
- **Cost.** One `stat` for each folder of a commit, and one fact in the journal for each folder.
- **Test.** `checks/cases/unlabelled-disk-hides-rival`.
