# token-cover-hides-releases

Status: open
Part: 3

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** An agent that runs as root has `--token-file DIR/token --releases DIR/releases`. Its first start fails with
  "Read-only file system".
- **Promise.** SEC-8 (docs/orchestrator.md: only a folder of the token's own is hidden).
- **Likely cause.** A regression from the fix of rotated-token-readable. `own_folder` in crates/cli/src/token.rs spares only the
  scratch, current, temporary and home folders. To mend it, give it `--releases` and the agent's other path options too.
- **Test.** `checks/open-bugs/tests/token-cover-hides-releases`, which is expected to fail.
