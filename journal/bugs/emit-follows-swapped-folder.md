# emit-follows-swapped-folder

Status: fixed

- **Found by:** a model, testing images.
- **How it showed:** If a folder became a link between the check of a declared path and its hard link, a command in an image gave a file of the machine's. And with a link at `/offshoot/emitted`, the engine wrote into a folder of the machine's.
- **Cause:** The engine resolved both ends of the hard link by path, outside the container, in folders that the container could change.
- **Fix:** Each folder is opened in the one before it without following links, and the file is linked from the last. A container's snapshots are in a folder that it doesn't see.
- **Test:** crates/cli/tests/images/emit.rs.
- **Cost:** An open and a close for each name in a declared path. Speed not measured.
