# mixed-reader-thaws-after-rerun

Status: open
Class: A
Group: 11
Summary: By reading, a frozen command that reads both `repeatable` and other input may thaw after its producer has run again, and lose rows.

- **Found by** a model, on 0.5.0.
- **More** is in [untraced-leads](../untraced-leads.md).
- **Test.** None yet.
