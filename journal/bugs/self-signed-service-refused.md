# self-signed-service-refused

Status: fixed

- **Found by:** a model. A model worked on the fix.
- **How it showed:** `submit --ca-file` refused the certificate of `openssl req -x509` with `CaUsedAsEndEntity`. curl took it.
- **Cause:** That certificate says `CA:TRUE`, which webpki refuses in a server's own.
- **Fix:** One verifier, in `offshoot-trust`, takes a certificate that is itself among the trusted ones, if its name and dates
  hold, and words its refusals. The registries' library takes no verifier, so its refusal advises `CA:FALSE`.
- **Tests:** crates/trust/tests/handshakes.rs, and `it_speaks_tls_to_a_service_that_it_trusts` in crates/cli/tests/service/submit.rs.
