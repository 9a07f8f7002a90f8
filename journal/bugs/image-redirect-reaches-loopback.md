# image-redirect-reaches-loopback

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** With --isolate, the pull of an image follows a registry's redirect to a port on loopback that no --allow
  names, and the run's message quotes what that server answered. `read` refuses the same redirect. Needs root, slirp4netns
  and python3.
- **Cause.** Only the image's name was checked. The registry's two clients had neither the policy for redirects nor the
  resolver of `read`, and one was a library's that takes none.
- **Fix.** The crate `web` makes both clients. Manifests, blobs and tokens are all fetched with it, and the token server's
  URL is checked. `oci-client` is gone.
- **Test.** `teams::a_registry_leads_to_no_closed_address`, in `crates/cli/tests/images`.
- **Cost.** A registry with TLS can no longer redirect to an address without it.
