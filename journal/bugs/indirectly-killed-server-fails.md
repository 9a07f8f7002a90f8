# indirectly-killed-server-fails

Status: fixed

- **Found by** a model, testing the fix of killed-server-substitution-fails.
- **How it showed.** `read port < <(server)` fails after 10 s if the `kill` that stops the server is in a function or a branch.
  Write `exec 3< <(server); read port <&3`.
- **Promise.** CMD-1.
- **Fix.** [The rule for scripts](../rule-scripts.md). A substitution is always waited for, wherever its `kill` is, and the message gives the form that works.
