# going-back-deploys-superseded-run

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** After going back to 0.4.0 with its `queue.db`, a superseded run deployed.
- **Cause.** 0.4.0's seals of queued runs stayed valid.
- **Fix.** Each start spoils them, so 0.4.0 takes that database for a copy. They are made anew, since 0.4.0 also wants one to be younger than its
  run. A first fix wrote in place, and its case failed in 5 of 12 runs.
- **Test.** `checks/cases/going-back-deploys-superseded-run`.
