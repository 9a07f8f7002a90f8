# restored-publish-replaces-object

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A restored state replaced an acknowledged object with another attempt's version.
- **Cause.** Versions that a commit passed over were never compared.
- **Fix.** A copy asks first, as for `restored-state-mixes-attempts`, and then compares each record with what its original has shown.
- **Test.** `checks/cases/restored-publish-replaces-object`.
