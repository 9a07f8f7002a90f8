# blank-before-url-makes-path

Status: fixed

- **Found by** a model, testing connectors, as a lead. A model reproduced it.
- **How it showed.** `read(" https://me:PASSWORD@host/x")` failed with the password in its message, and `write(" s3://bucket/key")` made a
  local folder named ` s3:`, with exit 0.
- **Cause.** Only a scheme at the very start made a URL, and anything else was a path.
- **Fix.** A URL after blanks or a byte-order mark is refused, and isn't quoted.
- **Test.** `a_url_after_a_blank_is_no_path_and_is_not_quoted`, in `crates/graph/src/location.rs`.
- **Cost.** A path of such a name needs `./`. Speed not measured.
