# old-root-ignores-new-isolation

Status: fixed

- **Found by** a model.
- **How it showed.** A service is restarted with --isolate, or with an --allow withdrawn. It adopts running roots as they
  are, so they go on starting new commands as root with no sandbox, and new sinks in the withdrawn folder.
- **Cause.** A root got its confinement once, and nothing compared it with the service's.
- **Fix.** A root's endpoint tells its confinement. A service kills a root that has more before it starts to serve, and a
  replica takes over from one that it inherits. A dormant command thaws only under the same sandbox. See
  [older-root-keeps-withdrawn-place](older-root-keeps-withdrawn-place.md) for what is left.
- **Test.** `checks/cases/old-root-ignores-new-isolation`.
- **Cost.** A `once` command that is under way in such a run fails by name.
