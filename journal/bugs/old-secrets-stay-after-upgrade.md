# old-secrets-stay-after-upgrade

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** By reading, and then with 0.4.0: a signed URL stayed in a replica's failed folder after the run had succeeded on
  another, and its key's note had a plain hash of the parameters.
- **Cause.** 0.5.0 protected only what it wrote itself.
- **Fix.** A replica removes the plain failed folders of succeeded runs that had parameters, at its start and with each sweep.
  The notes are encrypted once, by conditional writes, so none comes back after its run's expiry.
- **Test.** `checks/cases/old-secrets-stay-after-upgrade`.
