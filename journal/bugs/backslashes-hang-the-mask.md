# backslashes-hang-the-mask

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** If a run has a secret that doesn't start with a letter or a digit, such as a PEM key, masking takes the
  square of the length of any run of the byte 0x5c. A failed command whose folder has a small grey picture then hangs the
  root, past --timeout, as does a log with 40 KB of backslashes.
- **Cause.** From each backslash, the mask passed over any number of others as layers of quoting, and allocated at each.
- **Fix.** It passes over a run in one step, and over 64 at most. A form may take 128 bytes of text for each of its own,
  which bounds the line ends within base64 too.
- **Test.** `mask::tests::no_run_of_quoting_is_held_back_without_end`, in `crates/commands`.
- **Cost.** A secret under more than six layers of quoting is known only by its fragments.
