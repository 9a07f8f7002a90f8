# killed-launch-leaves-empty-folder

Status: fixed
Class: C
Group: 19

- **Found by** a model, fixing [killed-launch-leaves-folder](killed-launch-leaves-folder.md).
- **How it showed.** A supervisor that is killed just as it makes an engine's folder leaves that folder, with no data in it.
- **Likely cause.** The folder, its lock and its record are made by separate calls.
- **Fix.** The sweep removes an engine's folder that is a minute old, and has nothing but its mark.
- **Test.** `sweeps_an_old_folder_that_never_got_its_lock` (crates/orchestrator/src/backend/folder.rs).
