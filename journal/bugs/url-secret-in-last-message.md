# url-secret-in-last-message

Status: fixed

- **Found by:** a model, testing connectors. A model worked on the fix.
- **How it showed:** The advised command showed a URL's password and signed query.
- **Cause:** It printed the stored arguments as they were.
- **Fix:** A parameter that is a URL with `@` or `?` is printed as a shell expansion that fails until it is filled in.
- **Test:** `advice_leaves_out_a_urls_password_and_query` (crates/cli/tests/service/endings.rs).
- **Cost:** Such advice can't be pasted as it is.
