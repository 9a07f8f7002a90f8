# killed-server-substitution-fails

Status: open
Part: 3

- **Found by** a model, reading a fix.
- **How it showed.** `read port < <(server); kill $!` fails after 10 s. It worked in 0.3.0, and the changelog has a way around
  it.
- **Likely cause.** Not traced.
- **Test.** None yet.
