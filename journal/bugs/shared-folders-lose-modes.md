# shared-folders-lose-modes

Status: fixed

**Found by** a model, testing data path.

**How it showed.** Folders in `shared` lose their modes, so a private folder that a command keeps is saved open to all.

**Cause.** The tree recorded no mode for a folder.

**Fix.** Each folder gets its mode and time. Its owner keeps all rights, since a command may replace its links.

**Test.** `attempts::lasting::shared_folders_keep_their_modes_and_go_with_same_path`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
