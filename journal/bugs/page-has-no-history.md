# page-has-no-history

Status: fixed

- **Found by** a model.
- **How it showed.** The page didn't show one pipeline's runs over time, so it couldn't say which step had grown.
- **Fix.** Each run's events are added up when it ends: see [views across runs](../views-across-runs.md).
- **Test.** `history_and_usage_are_shown_in_a_real_browser`.
