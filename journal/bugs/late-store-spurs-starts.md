# late-store-spurs-starts

Status: open
Class: C
Group: 17
Summary: While a service's bucket is overloaded, new and resumed runs are still started at the usual rate, which adds to its load.

- **Found by** a model, by reading. It is what [slow-store-keeps-fleet-down](slow-store-keeps-fleet-down.md) left.
- **Cause.** A start gives up its turn after 5 s, finished or not (`service/src/root/resumptions.rs`). A host whose store is late refuses a root, which is tried again every 2 s.
- **A fix to try.** Every start keeps its turn while it waits for the store, and a host holds a job where it refuses one.
- **Test.** None yet.
