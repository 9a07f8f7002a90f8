# seaweed-hides-folders-from-globs

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** On SeaweedFS 4.18, a wildcard found nothing in a folder called `.uploads` or `NAME.versions`, and the run
  exited with 0.
- **Cause:** The server leaves such folders out of every listing of the folder above. Both versions of the listing, that of
  versions, a delimiter and pages of one key were tried: a folder with a `lib.versions` and one without gave the same answers.
- **Fix:** A sink refuses such a key. No client can see what other programs have put there, which the manual's table of stores
  says. A folder that a glob names is found, since [seaweed-hides-named-folder](seaweed-hides-named-folder.md).
- **Test:** `a_key_in_a_folder_that_seaweedfs_hides_is_refused` (crates/storage/tests/remote/objects.rs), and
  `checks/cases/seaweed-hides-folders-from-globs`.
