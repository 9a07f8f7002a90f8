# manual-is-false-in-places

Status: open
Class: C
Group: 25
Summary: The manual contradicts itself or the product in a few places, on dormancy, replicas and the memory budget, and three of its examples fail as written.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
