# The language server

- **One analysis.** The checker notes what each name stands for as it goes. A second resolver would drift from it. Each request
  checks the file again: programs are at most 2 MiB, and the checker's work is bounded.
- **Completion mends the text.** The parser drops a statement with an error, which is the one being typed. Teaching it to keep
  parts would change its messages. So a name is put at the cursor, and if the checker never comes to it, the rest of the definition is
  replaced by the closing brackets, with `{}`, `= 0` or `: 0` tried at each level.
- **`lsp-server` without a crate of types.** `gen-lsp-types` is 19,000 lines, for the six messages used here. Every engine is this same
  binary, and its code counts towards the engine's memory.

Besides the scripted client in the tests, Neovim 0.12 was run without a screen on a file with CRLF and an emoji. Its diagnostic, hover,
completion, formatting and highlighting were right.
