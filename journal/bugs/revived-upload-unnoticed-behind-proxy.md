# revived-upload-unnoticed-behind-proxy

Status: open
Class: A
Group: 16
Summary: Behind a proxy that hides SeaweedFS's name, an upload that is aborted while its first part is on the way appears with the right bytes, but without its mode and time (from reading, not yet shown).

- **Found by** a model, fixing a related bug.
- **How it showed.** Behind a proxy that hides SeaweedFS's name, an upload that is aborted while its first part is on the way
  appears with the right bytes, but without its mode and time (from reading, not yet shown).
- **Likely cause.** The guards in crates/sinks/src/remote/upload.rs and completion.rs need the server's own name. The first
  was tried on unknown servers, and fails every upload to MinIO.
- **Test.** `checks/open-bugs/tests/revived-upload-unnoticed-behind-proxy`, which is expected to fail.
