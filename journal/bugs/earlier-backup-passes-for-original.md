# earlier-backup-passes-for-original

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A backup of 0.4.0's data folder passed for the original, and an older run deployed.
- **Cause.** Only the seals of queued runs were looked at.
- **Fix.** A database without a seal is also a copy if the state of a group's open run has a lock that is younger than it.
- **Test.** `checks/cases/earlier-backup-passes-for-original`.
