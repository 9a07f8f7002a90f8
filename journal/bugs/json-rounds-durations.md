# json-rounds-durations

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Long `Duration`s change by nanoseconds through `to_json` and `parse_json`. Seen once.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
