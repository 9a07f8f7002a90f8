# rerun-takes-other-tokens-secret

Status: fixed

- **Found by:** a model.
- **How it showed:** With --isolate, a token reruns a failed run of another token that has the same name, and inherits its
  secret. Needs root and slirp4netns.
- **Cause:** A rerun compared the owners' names.
- **Fix:** The hash of the sender's token is stored among the encrypted secrets, and compared too.
- **Test:** `checks/cases/rerun-takes-other-tokens-secret`.
- **Cost:** A named token must give its secrets again to rerun a run of an earlier release.
