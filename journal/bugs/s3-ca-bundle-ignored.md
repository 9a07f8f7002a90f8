# s3-ca-bundle-ignored

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** AWS_CA_BUNDLE is ignored, and the refused certificate is then tried again for half a minute.
- **Likely cause.** crates/s3/src/exchange.rs `client`; every error of a connection counts as passing.
- **Tried.** Nothing yet.
- **A fix to try.** read the variable, or name `SSL_CERT_FILE` in the message.
- **Test.** `checks/open-bugs/tests/s3-ca-bundle-ignored`, which is expected to fail.
