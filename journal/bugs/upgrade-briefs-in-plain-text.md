# upgrade-briefs-in-plain-text

Status: open
Part: 1

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** The secrets of a run that 0.3.0 accepted are in `briefing.json` as plain text until its root has read them,
  even if that root is of this release.
- **Promise.** SEC-12.
- **Likely cause.** What is left of briefing-keeps-plain-secret. `Assignment` in crates/service/src/root/assignment.rs calls
  `encrypt_secrets` by the run's edition, and not by the release of the root that it starts.
- **Test.** `checks/open-bugs/tests/upgrade-briefs-in-plain-text`, which is expected to fail.
