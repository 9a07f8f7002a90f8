# superseded-root-advises-resume

Status: open
Part: 3
Summary: A root that ends as superseded advises `offshoot resume`, which is then refused.

- **Found by** a model, trying [the rule for restores](../rule-restores.md).
- **Tried.** Nothing yet.
- **Test.** None yet.
