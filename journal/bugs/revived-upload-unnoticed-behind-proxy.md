# revived-upload-unnoticed-behind-proxy

Status: fixed
Class: A
Group: 16

- **Found by** a model, fixing a related bug.
- **How it showed.** Behind a proxy that hides SeaweedFS's name, an upload that is aborted while its first part is on the way
  appears with the right bytes, but without its mode and time (from reading, not yet shown).
- **Likely cause.** The guards in crates/sinks/src/remote/upload.rs and completion.rs need the server's own name. The first
  was tried on unknown servers, and fails every upload to MinIO.
- **Fix.** On every server, an object that lacks its metadata after its completion fails the run, and `resume` writes it again. The root already made that look.
- **Cost.** A store that keeps no metadata at all is refused.
- **Test.** `checks/cases/revived-upload-unnoticed-behind-proxy`.
