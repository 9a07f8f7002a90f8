# image-huge-manifest

Status: fixed

- **Found by:** a model, testing images.
- **How it showed:** A manifest of 600 MiB was read into memory before it was refused.
- **Cause:** `oci-client` has no way to stream a manifest.
- **Fix:** It is fetched with `reqwest`, using that client's token, and reading stops past 4 MiB.
- **Test:** `a_huge_manifest_is_refused_before_its_end` (crates/cli/tests/images/tokens.rs), and checks/cases/image-huge-manifest.
- **Cost:** A token is asked for with each manifest. Speed not measured.
