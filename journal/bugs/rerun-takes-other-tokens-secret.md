# rerun-takes-other-tokens-secret

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** With --isolate, a token reruns a failed run of another token that has the same name, and inherits its
  secret. Needs root and slirp4netns.
- **Likely cause.** crates/service/src/queue/earlier.rs:46 compares the owners' names.
- **Elsewhere.** `lone-token-inherits-team` does so with a team's name.
- **Tried.** Nothing yet.
- **A fix to try.** keep the token's hash with the run's secrets, and compare that. If a name is meant to be one person, say
  so in the promise and the manual.
- **Test.** `checks/open-bugs/tests/rerun-takes-other-tokens-secret`, which is expected to fail.
