# profile-services-endpoint-ignored

Status: fixed

- **Found by** a model, testing 0.4.0.
- **How it showed.** Output went to a profile's general endpoint, and not to the one that it named for S3.
- **Fix.** Amazon's library reads the profile. See [the rule for stores](../rule-stores.md).
- **Test.** `a_profiles_endpoint_for_s3_and_its_region_count_whatever_gives_the_keys` (crates/storage/tests/remote/keys.rs).
