# json-merges-half-surrogates

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Python writes file names that aren't UTF-8 as halves of surrogate pairs. `parse_json` turns two such
  names into the same one, with exit 0.
- **Likely cause.** (read) crates/graph/src/json.rs:47,58: a value that fails is read again with U+FFFD for each half.
- **Elsewhere.** none tried.
- **Tried.** Nothing yet.
- **A fix to try.** a `String` may hold any bytes, so keep each half as its three bytes, and have `to_json` write it back.
  Failing again would hurt more users than it helps, since text that was cut in an emoji is common. Minor.
- **Test.** `checks/open-bugs/tests/json-merges-half-surrogates`, which is expected to fail.
