# download-has-wrong-growing-file

Status: fixed

- **Found by** `checks/replicas`.
- **How it showed.** It broke `outputs_are_whole` for runs that were cancelled in the middle of an `append`.
- **Cause.** The check was out of date. Since [live-outputs-expire-unfetched](live-outputs-expire-unfetched.md), the download of
  a run that has stopped holds what its `append` had shown.
- **Fix.** For a run that didn't succeed, the check accepts a start of the right bytes that isn't empty, in that one file. Any
  other difference still breaks it.
- **Test.** `checks/replicas`.
- **Cost.** None.
