# fixed-keys-drop-profile-region

Status: fixed

- **Found by** a model, testing 0.4.0.
- **How it showed.** Keys in the environment hid the profile's region.
- **Fix.** Settings no longer depend on where the keys come from. See [the rule for stores](../rule-stores.md).
- **Test.** `a_profiles_endpoint_for_s3_and_its_region_count_whatever_gives_the_keys` (crates/storage/tests/remote/keys.rs).
