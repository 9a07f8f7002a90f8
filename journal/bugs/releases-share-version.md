# releases-share-version

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A host of `e4f34fd` joined, and was given engines that could never start.
- **Cause:** Both releases were called 0.1.0, and the version is all that is compared.
- **Fix:** The version is 0.2.0.
- **Test:** `the_version_is_not_that_of_the_releases_with_other_protocols` (crates/cli/tests/runs/meanings/version.rs).
- **Cost:** All machines are upgraded together, as the manual already asked.
