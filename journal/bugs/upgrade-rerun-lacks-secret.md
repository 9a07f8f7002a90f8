# upgrade-rerun-lacks-secret

Status: open
Part: 3

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** A named token's run with a secret fails under 0.3.0. After the upgrade, the same token's rerun is refused
  unless it gives the secret again.
- **Promise.** SVC-16.
- **Likely cause.** A regression from 7ec0fc23, recorded as a cost. 0.3.0 kept only the name, which `secrets_sent_by` in
  crates/service/src/queue/secrets.rs doesn't trust. To mend it, stamp such runs at the first start with the hash of the one
  token that has that name. That would trust a token which took the name before the upgrade.
- **Test.** `checks/open-bugs/tests/upgrade-rerun-lacks-secret`, which is expected to fail.
