# s3-ca-bundle-ignored

Status: fixed

- **Found by:** a model.
- **How it showed:** AWS_CA_BUNDLE is ignored, and the refused certificate is then tried again for half a minute.
- **Cause:** The client trusted only the machine's certificates.
- **Fix:** It also trusts those of `AWS_CA_BUNDLE`, or of the profile's `ca_bundle`. A certificate that is refused is still
  tried again, since one that is being replaced may pass later.
- **Test:** `checks/cases/s3-ca-bundle-ignored`, and `added_authorities_are_read_only_for_a_handshake_and_vouch_for_no_stranger`
  (crates/trust/tests/handshakes.rs).
- **Cost:** None.
