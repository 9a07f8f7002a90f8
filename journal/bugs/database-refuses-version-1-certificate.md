# database-refuses-version-1-certificate

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** The refusal showed a library's debug text, and advised an option that was already set.
- **Fix.** It is still refused, since it can't name a server, but the message says to add a subjectAltName. `sslrootcert` is
  advised only if no file is given and the authority is unknown, and `sslmode=disable` only if the server has no TLS.
- **Test.** `a_certificate_of_version_1_is_refused_with_what_to_do`, in `crates/trust/src/refusal.rs`, and
  `the_servers_certificate_is_checked`, in `crates/cli/tests/service/database_faults.rs`.
