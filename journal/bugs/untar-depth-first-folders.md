# untar-depth-first-folders

Status: open

- **Found by** a model, testing archives.
- **How it showed.** In an archive from `find -depth`, `untar` gives full folders as empty ones, after their files. If a `filter` drops
  them, a folder of mode 700 is saved as 755.
- **Cause.** A folder's mode travels with its files, and such an archive has it only after them.
- **Tried.** Nothing was built. Leaving the folders out would lose their modes even with no `filter`. Giving the modes to
  the files means holding every body until the archive ends, and nothing at its start tells this order from a list of files.
- **Test.** `checks/open-bugs/tests/untar-depth-first-folders`, which is expected to fail.
- **Cost.** None.
