# other-acls-not-read

Status: fixed

- **Found by** a model.
- **How it showed.** The ACLs of macOS, Windows and SMB don't narrow a copy's mode, against FILE-8.
  Known from the code only.
- **Likely cause.** `mode_without_acl` in crates/os/src/readers.rs doesn't read them.
- **Tried.** It now reads NFSv4 ACLs on Linux. Only `an_nfs4_acl_narrows_a_mode_by_whom_it_shuts_out` tests that, with no
  server. `untar` reads archived NFSv4 ones, the form in which bsdtar packs those of macOS. `so_does_an_archived_nfs4_acl`
  tests that, on archives made by hand. The rest needs those systems to be tried on.
- **Fix.** [The rule for secrets](../rule-secrets.md): such a file is copied for its owner alone. It has been tried on no such system.
- **Test.** `an_acl_that_cannot_be_read_leaves_a_copy_to_its_owner`, with made-up attributes.
