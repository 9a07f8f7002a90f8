# split-secret-shows

Status: fixed

- **Found by** a model.
- **How it showed.** A secret showed in a log, in two parts with other text between them.
- **Cause.** The root masked a log as one stream, though it merges several. And only a whole secret, or a whole line of one, was known.
- **Fix.** The root's mask remembers the starts that another piece has interrupted. Any 8 bytes of a secret are also hidden by themselves.
  With 4, a secret of 40 hexadecimal digits would garble about one SHA-256 in 30.
- **Test.** `a_secret_is_hidden_on_both_sides_of_another_stream` and `the_parts_of_a_secret_that_other_text_splits_are_hidden`, in `crates/commands`.
