# lasting-damage-in-range-unnoticed

Status: open
Class: A
Group: 16
Summary: What no checksum covers, as with `chunks` or `mounted`, is only fetched twice. Damage in the store itself, or a proxy that changes the same byte each time, goes unnoticed.

- **Found by** a model, as what the fix of [ranged-reads-go-unchecked](ranged-reads-go-unchecked.md) left.
- **Tried.** See [the rule](../rule-objects.md#ranges). A store gives no checksum for a range.
- **Test.** `checks/open-bugs/tests/lasting-damage-in-range-unnoticed`, which is expected to fail.
