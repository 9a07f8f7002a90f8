# twice-escaped-secret-in-report

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A failing test quotes the XML request that it sent, with a password in it. The JUnit file escapes that a
  second time, and it is kept unmasked.
- **Cause.** The mask knew one layer of entities.
- **Fix.** `&amp;` may stand for the `&` that opens an entity.
- **Test.** `mask::tests::a_secret_is_hidden_however_it_is_escaped`, in `crates/commands`.
- **Cost.** Not measured.
