# upgrade-delays-cancel

Status: fixed

- **Found by** a model.
- **How it showed.** A service of the first 0.1.0 is upgraded while a root works on. A cancel of that run is confirmed, but
  its command runs to its end, and the run is `succeeded`.
- **Cause.** A root of that release hangs up on `CancelMain`.
- **Fix.** A root of such a run that answers `Status`, and still hangs up on `CancelMain`, is sent `Cancel`.
- **Test.** `checks/cases/upgrade-delays-cancel`.
- **Cost.** None.
