# page-drops-early-cancel

Status: fixed

- **Found by** a model, tracing a test of the page that failed now and then.
- **How it showed.** While the page changes its view, the old one's buttons show until the service answers. A Cancel that is pressed then does nothing.
- **Likely cause.** `route` (the page's main.js) ends the old view before it awaits `about`, and replaces it only afterwards.
- **Fix.** The old view goes as soon as it has ended. See [the page and its figures](../rule-page.md).
- **Test.** None.
