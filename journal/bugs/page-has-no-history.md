# page-has-no-history

Status: open
Part: 3
Summary: The page doesn't show one pipeline's runs over time, so it can't say which step has grown.

- **Found by** a model.
- **How it showed.** The page doesn't show one pipeline's runs over time, so it can't say which step has grown.
- **Cause.** No view or index of steps across runs is built.
