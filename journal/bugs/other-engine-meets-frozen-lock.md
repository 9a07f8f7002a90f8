# other-engine-meets-frozen-lock

Status: open
Class: C
Group: 11
Summary: A replacement on another engine of the machine may meet the frozen attempt's lock. By reading.

- **Found by** a model, on 0.5.0.
- **More** is in [untraced-leads](../untraced-leads.md).
- **Test.** None yet.
