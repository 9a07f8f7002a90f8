# item-label-shows-secret

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A command lists URLs that hold a token, and an `each` fetches them. Each item has its URL as its
  `label`, and names aren't masked. So the token is before every line of the run's `stderr`, in the log's headings, in the
  events and in the last message, beside its own `***`.
- **Likely cause.** a label goes into names as it is (crates/core/src/execution/names.rs:58). The root masks a log's text
  (crates/engine/src/root/logs/masks.rs) and the outcome's `message` (crates/engine/src/root/live.rs:330), but no name.
- **Elsewhere.** a report's file name keeps a secret, under `commands.reports`.
- **Tried.** Nothing yet.
- **A fix to try.** have the root mask names where it writes logs, events and status.
- **Test.** `checks/open-bugs/tests/item-label-shows-secret`, which is expected to fail.
