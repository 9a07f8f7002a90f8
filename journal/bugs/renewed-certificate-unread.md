# renewed-certificate-unread

Status: fixed

- **Found by:** a model. A model worked on the fix.
- **How it showed:** The service showed its old certificate 65 s after both files had been replaced.
- **Cause:** They were read once. So were the authorities of the database, Kubernetes, webhooks, stores and URLs.
- **Fix:** `offshoot-trust` reads the pair every second, and keeps the last that matched. Clients read their authorities again
  before they refuse a certificate, and when their copy is a minute old. See [the design](../certificates.md).
- **Tests:** crates/trust/tests/handshakes.rs, and `it_speaks_tls_to_a_service_that_it_trusts` in crates/cli/tests/service/submit.rs.
