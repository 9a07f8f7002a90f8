# page-map-default-refused

Status: open
Class: C
Group: 24
Summary: For a map whose keys aren't text or whole numbers, the page's New run shows the default in a form that is refused as a parameter.

- **Found by** a model, testing the fix of `page-changes-parameters`.
- **How it showed.** For a map whose keys aren't text or whole numbers, the page's New run shows the default in a form that is
  refused as a parameter.
- **Promise.** None has an id. docs/page.md says that each is typed as on the command line.
- **Likely cause.** `to_text` (crates/lang/src/arguments.rs) gives a list of pairs, and `from_text` reads a map as JSON only
  after `{`.
- **Test.** `checks/open-bugs/tests/page-map-default-refused`, which is expected to fail.
