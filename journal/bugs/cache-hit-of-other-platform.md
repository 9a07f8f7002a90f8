# cache-hit-of-other-platform

Status: open
Part: 1
Summary: In a mixed fleet, a cached command with no `os` or `arch` is looked up as for the last engine seen (docs/cache.md). After the hosts are replaced by another kind, it still gets the old ones' result.

- **Found by** a model.
- **How it showed.** In a mixed fleet, a cached command with no `os` or `arch` is looked up as for the last engine seen
  (docs/cache.md). After the hosts are replaced by another kind, it still gets the old ones' result.
- **Likely cause.** `Store::expected_platform` (crates/cache/src/store.rs) goes by a note that only a miss renews.
- **Tried.** It repeats with a stand-in for a second processor. No fix keeps CACHE-3, by which a hit asks for no engine: with
  Kubernetes, a start command or hosts that start on demand, nothing tells the processor before there is an engine. Fixed hosts
  could be listed in the orchestrator's `welcome`, which would mend that form alone, and wasn't built.
- **Test.** `checks/open-bugs/tests/cache-hit-of-other-platform`, which is expected to fail.
