# wrapped-secret-still-shows

Status: fixed

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** A password of 14 bytes shows whole in the log if a tool wraps it with a margin such as `| `, or with a
  space or a backslash before the line end, or splits it by the code of `tput sgr0`.
- **Cause.** Only colour codes, line ends and indentation counted as a gap.
- **Fix.** Any escape code counts, and so does any margin with no ASCII letter or digit, on either side of a line end. Each
  reading is tried, as a margin may look like the secret.
- **Test.** `checks/cases/wrapped-secret-still-shows`, and `a_secret_is_hidden_across_margins_even_if_they_look_like_it`.
- **Cost.** Speed not measured.
