# expired-seal-fails-open-runs

Status: open
Class: C
Group: 7
Summary: If a lifecycle rule removes `.offshoot/seal` under a service's `--state`, the next start takes the bucket for a restored one, and fails the open runs. Resume them, and keep the rule off `.offshoot/`.

- **Found by** a model. 0.5.0 had no such seal, and its manual advised a lifecycle rule, with no warning for a service without replicas.
- **Cause.** The seal is written once, so it is the first object to expire. To pass over a missing one would miss a bucket that was emptied.
- **A fix to try.** Renew it, as a data folder's is.
- **Test.** `checks/open-bugs/tests/expired-seal-fails-open-runs`, which is expected to fail.
