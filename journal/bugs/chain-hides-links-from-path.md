# chain-hides-links-from-path

Status: fixed

- **Found by** a model, trying long chains. For 60 links that took 6.6 s, the floor was 2.9.
- **Cause.** What read a value of a chain in `main` was recorded as waiting for the chain's first link.
- **Fix.** It waits for the link that gives the value.
- **Test.** `it_has_every_part_of_a_long_chain`.
