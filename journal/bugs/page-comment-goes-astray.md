# page-comment-goes-astray

Status: fixed

- **Found by** a model.
- **How it showed.** A comment that was typed for one approval was recorded on another. That of a late answer was dropped with no word.
- **Fix.** See [the page and its figures](../rule-page.md).
- **Test.** "a comment goes only with the answer that it was typed for…".
