# restored-seal-reuses-inode

Status: fixed

- **Found by:** a model, trying [the rule for restores](../rule-restores.md) before its release.
- **How it showed.** On ext4 with 128-byte inodes, a restored queue's seal got the inode of the one just removed, and the copy passed for the original.
- **Fix.** With no time of birth, the database also notes the seal's time of change after each renaming. That is one more transaction, on such disks only.
- **Test.** `a_restored_seal_with_the_same_inode_shows_on_a_disk_with_no_times_of_birth` (service/standing.rs).
