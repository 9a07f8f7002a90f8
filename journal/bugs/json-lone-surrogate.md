# json-lone-surrogate

Status: fixed

- **Found by:** a model, testing with public reports of similar faults. A model worked on the fix.
- **How it showed:** `"\ud83d"` failed `parse_json`, with a message about hex escapes.
- **Cause:** The JSON library refuses half a pair in a string.
- **Fix:** A value that fails is read again with U+FFFD for each such half, so that the text stays UTF-8.
- **Test:** `half_of_a_utf_16_pair_is_read_as_the_replacement_character` (crates/cli/tests/runs/meanings/data.rs).
- **Cost:** None for other input.
