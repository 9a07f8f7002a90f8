# isolated-glob-fails-at-idle-link

Status: fixed

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** With --isolate, `packages/*/package.json` fails if `packages` has a link to another uploaded folder,
  although nothing there matches. It succeeds under `run`. Needs root and slirp4netns.
- **Cause.** The walk failed at any link out of the glob's fixed folders.
- **Fix.** It fails only at a link to a folder that the run's confinement forbids.
- **Test.** `checks/cases/isolated-glob-fails-at-idle-link`.
- **Cost.** None.
