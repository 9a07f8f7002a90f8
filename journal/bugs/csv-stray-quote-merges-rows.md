# csv-stray-quote-merges-rows

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** In an unquoted export, a cell that started with `"` swallowed the following rows.
- **Cause:** The CSV library never reports an error, and the guess at the separator counted every quote.
- **Fix:** A row fails if anything but a separator or a line end follows a closing quote. In the first line, a quote counts
  only at a cell's start.
- **Test:** `a_quote_that_swallows_rows_is_refused` (crates/cli/tests/runs/meanings/data.rs).
- **Cost:** A new refusal, which spares stored runs. Speed not measured.
