# download-has-wrong-growing-file

Status: open
Part: 1

- **Found by** `checks/replicas`, in one of two runs that had the fix of [live-outputs-expire-unfetched](live-outputs-expire-unfetched.md).
- **How it showed.** The check of replicas found a growing file wrong in some runs' downloads. It broke `outputs_are_whole`.
- **Likely cause.** Not traced. Downloads now hold the shown part of an unfinished `append`, which the check may not expect.
- **Test.** `checks/replicas`, now and then.
