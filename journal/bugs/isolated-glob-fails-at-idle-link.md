# isolated-glob-fails-at-idle-link

Status: open
Part: 3

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** With --isolate, `packages/*/package.json` fails if `packages` has a link to another uploaded folder,
  although nothing there matches. It succeeds under `run`. Needs root and slirp4netns.
- **Promise.** FILE-7, ISO-4.
- **Likely cause.** A regression from 4df94bf0. `Walk::enter` in crates/filetree/src/walk.rs fails at any link out of the fixed
  folders. To mend it, fail there only if the run's confinement forbids the link's target.
- **Test.** `checks/open-bugs/tests/isolated-glob-fails-at-idle-link`, which is expected to fail.
