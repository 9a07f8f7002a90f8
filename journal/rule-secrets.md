# Secrets

**Rule: protect by where a value came from, never by searching data for it.**

## The problem

A `resume` may be given a renewed token, while saved outputs still hold the old one. 0.4.0 searched all that it saved for each secret,
and noted what it found, in base64. Each new encoding was a new leak: wrapped base64, gzip, an escape. Signed URLs were cut out of the
arguments by a parser, which missed one that was built from parts or read from data.

## What was done

- The journal has one note with every value that the secrets have had, under AES-256-GCM from `aws-lc-rs`. Each root masks them all.
- A success drops all arguments with its records, if the run had a secret, was given a URL with a login or a query, or any of its
  roots read one. The ledger already had that last fact.
- The service encrypts parameters, in the database and in a root's briefing. It encrypts those of earlier releases as it starts, or,
  with replicas, once no earlier one is left, since that couldn't start its own runs any more.
- An agent that runs as root covers its token's whole folder, or refuses the file.
- A file with an ACL that isn't understood is copied for its owner alone.

Gone are `sightings.rs` with its search of every record and stored stream, `secret_signs`, `without_logins`, the agent's 50 ms loop, and the dependency of
`storage` on `aho-corasick`.

## Choices

| Question | Options | Chosen |
|---|---|---|
| How does a root without the key know that no secret has changed? | Refuse every such `resume`. Store a hash. Encrypt a second copy under the values themselves. | The last. A refusal would end the `resume` of a bucket's state on another machine. A hash wouldn't give the *earlier* values, which must still be masked. |
| One data key, wrapped for each holder? | It is the usual way. | No: a leaked old token would open that key, and so the renewed one. Each note is sealed anew. |
| Guesses at a weak secret | Any test of "unchanged" allows them. | PBKDF2 with 50,000 rounds. The notes for `--reuse` already allowed them, with a fast hash. |
| A lost key for parameters | Refuse the run, as for secrets. | Only a first root needs them, so a run that has begun goes on, and runs its `finally`. |
| A replaced key for parameters | Keep the old line until its runs expire. | They are encrypted anew, since a success keeps them for a rerun. |

## What it costs

`offshoot host --token-file token` no longer starts as root, which a dozen of our own checks had to learn. A success that read a signed URL can't be reused. A run with secrets makes a file in the user's settings. Files that are read on Windows
or from an SMB share lose their group's and others' rights. The ACLs of macOS, Windows and SMB were tried on none of those systems.
