# upgrade-briefs-in-plain-text

Status: fixed

- **Found by** a model, testing the fixes of secrets.
- **How it showed.** The secrets of a run that 0.3.0 had accepted were written to `briefing.json` as plain text when its root
  started.
- **Cause.** Encryption went by the release that accepted the run.
- **Fix.** It also goes by the release of the root that is started. Only a root of 0.3.0, which can read no other, gets plain
  ones.
- **Test.** checks/cases/upgrade-briefs-in-plain-text.
- **Cost.** None measured.
