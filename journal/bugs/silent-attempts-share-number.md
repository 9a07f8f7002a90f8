# silent-attempts-share-number

Status: open
Class: C
Group: 12
Summary: Two roots' attempts that printed nothing have one number in the events.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
