# retain-name-closed-after-take-over

Status: open
Class: B
Group: 16
Summary: After a root's kill, a `retain` whose names come again fails for good: 3 of 12.

- **Found by** a model, on 0.5.0.
- **More** is in [rule-stores](../rule-stores.md).
- **Test.** None yet.
