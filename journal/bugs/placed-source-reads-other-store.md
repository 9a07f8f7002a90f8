# placed-source-reads-other-store

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A host's AWS_ENDPOINT_URL isn't the root's, and its store has a bucket of the same name. A `read` inside
  `on engine()` takes that store's object, so deleting the `on` changes the output.
- **Cause:** Endpoints were compared only for steps that the planner had moved.
- **Fix:** Every source, sink and look on a bucket compares them, and goes to the root if they differ.
- **Test:** checks/cases/placed-source-reads-other-store.
- **Cost:** Such steps pass through the root even if both endpoints lead to one store.
