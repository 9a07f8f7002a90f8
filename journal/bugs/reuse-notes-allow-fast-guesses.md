# reuse-notes-allow-fast-guesses

Status: open
Class: A
Group: 6
Summary: The notes for `--reuse` of a run that has failed hold a fast hash, with no salt, over each command and its secrets. Whoever has the state and the program can try guesses at a weak secret far faster than the manual's 50,000 rounds of PBKDF2 allow. Random tokens aren't at risk.

- **Found by** a model, by reading. The test shows that two runs store the same hash, and that it changes with the secret. Nobody has written the guesser.
- **Promise:** docs/secrets.md, on what a state holds of a secret.
- **Cause:** `identity` (crates/core/src/execution/remembering.rs) hashes the secrets' values with BLAKE3, and `finished-1/` stores it. By reading, the basis of a checkpoint (`begin_basis`) and of a frozen command (`begin_tape`) are made alike.
- **Tried:** Nothing yet. Stretching each identity would cost every command a PBKDF2, and one key from all secrets would end all reuse when any token is renewed.
- **A fix to try:** Stretch each secret once, with a salt that a run inherits from the one that it reuses, and give the core those digests to hash in place of the values.
- **Test:** `checks/open-bugs/tests/reuse-notes-allow-fast-guesses`, which is expected to fail.
