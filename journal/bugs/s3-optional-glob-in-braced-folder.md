# s3-optional-glob-in-braced-folder

Status: fixed

- **Found by:** a model, testing the fixes of 0.2.0.
- **How it showed:** In a store, an optional glob that found nothing failed if its folder had a name like `Show {1,2}`.
- **Cause:** The fix of [optional-glob-in-braced-folder](optional-glob-in-braced-folder.md) asked only disks whether the folder
  exists.
- **Fix:** A store is asked too.
- **Test:** `an_optional_glob_may_match_nothing_in_a_stored_folder_with_braces_in_its_name`
  (crates/cli/tests/runs/transfers/listings.rs).
- **Cost:** A request for each such glob.
