# json-merges-half-surrogates

Status: fixed

- **Found by:** a model.
- **How it showed:** Python writes file names that aren't UTF-8 as halves of surrogate pairs. `parse_json` turns two such names
  into the same one, with exit 0.
- **Cause:** Each half became U+FFFD.
- **Fix:** Each is kept as its three bytes, and `to_json` writes it back.
- **Test:** `half_of_a_utf_16_pair_is_kept` (crates/cli/tests/runs/meanings/data.rs).
- **Cost:** Such a string isn't UTF-8, and its value is parsed once more.
