# overlaid-state-mixes-attempts

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **Cause.** Nothing else renews the seal, and `cp` writes over the old one in place.
- **Fix.** If a program has a command that may differ between attempts, and more than one sink, each commit that shows an output replaces the seal. That costs such a commit four more syncs, or three more requests.
- **Test.** `checks/cases/overlaid-state-mixes-attempts`.
