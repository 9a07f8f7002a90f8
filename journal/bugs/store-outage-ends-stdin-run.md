# store-outage-ends-stdin-run

Status: open
Class: B
Group: 10
Summary: An outage of a lease still ends a plain run with `stdin()`, or with a `once` command that can't lie dormant.

- **Found by** a model, on 0.5.0.
- **More** is in [store-outages](../store-outages.md).
- **Test.** None yet.
