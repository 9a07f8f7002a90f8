# resume-after-finally-skips-set-up

Status: open

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A test fails, `finally` deletes its cluster, and the advised `resume` skips the settled step that
  creates it, so it can never succeed.
- **Cause:** Nothing ties what `finally` undoes to what `main` has settled.
- **Tried:** Nothing was built. Running all settled commands again would break the promise that they never do, and
  contradict output that rests on them. Only the program could say which are undone, which is a new feature.
