# going-back-deploys-superseded-run

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** After going back to 0.4.0 with its `queue.db`, a superseded run deployed.
- **Cause.** 0.4.0's seals of queued runs stayed valid.
- **Fix.** Each start spoils them, so 0.4.0 takes that database for a copy.
- **Test.** `checks/cases/going-back-deploys-superseded-run`.
