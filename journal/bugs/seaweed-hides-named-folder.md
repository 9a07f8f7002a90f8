# seaweed-hides-named-folder

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** On SeaweedFS, `read_files("s3://b/lib.versions/*")` found no such folder, or nothing if it was optional.
  Likewise for `.uploads`.
- **Cause:** The server keeps its own data under such names, and passes over them in a listing.
- **Fix:** It does enter one if the listing starts inside it, so that of such a folder starts after a name of one space. For
  wildcards see [seaweed-hides-folders-from-globs](seaweed-hides-folders-from-globs.md).
- **Test:** `a_glob_finds_what_is_in_a_folder_that_seaweedfs_hides_if_it_names_that` (crates/storage/tests/remote/objects.rs).
- **Cost:** On any store, an object whose whole name is a space isn't listed in a folder of such a name.
