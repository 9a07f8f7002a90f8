# upgrade-rerun-lacks-secret

Status: fixed

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** A named token's run with a secret fails under 0.3.0. After the upgrade, the same token's rerun is refused
  unless it gives the secret again.
- **Cause.** 0.3.0 kept only the token's name, which may have changed hands since.
- **Fix.** At its first start, the service notes each name's tokens. An older run's secrets go to the one token that had its
  name then.
- **Test.** `checks/cases/upgrade-rerun-lacks-secret`.
- **Cost.** That trusts a token which took the name before the upgrade, as 0.3.0 did.
