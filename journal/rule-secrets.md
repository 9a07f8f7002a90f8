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
| A submission's digest allowed guesses at its parameters | Key the hash. Store none, and compare the decrypted submission. | The last: nothing more has to follow a change of the key. A repeat whose key is lost is refused by name. |
| A failed command's files stay on other machines | Send them to the bucket. Have each machine sweep. Encrypt them with a key that is in the bucket. | The last: a success removes 32 bytes, and no machine has to be reached. |
| A replaced key for parameters | Keep the old line until its runs expire. | They are encrypted anew, since a success keeps them for a rerun. |

## What it costs

`offshoot host --token-file token` no longer starts as root, which a dozen of our own checks had to learn. A success that read a signed URL can't be reused. A run with secrets makes a file in the user's settings. Files that are read on Windows
or from an SMB share lose their group's and others' rights. The ACLs of macOS, Windows and SMB were tried on none of those systems.

## Tried independently

On a release build and a busy machine, with states, `pg_dump`s, buckets, logs and events searched for plain, hex, UTF-16, JSON-array and base64 forms.

- **Held.** A secret in gzip and wrapped base64 stayed masked through two changes: locally, in a bucket, and on two replicas with a lost,
  restored and replaced key. A lost, empty or unreadable key, or no home, refused only a changed secret. Eight runs that made the key at once could all be
  renewed. The key has mode 600. The token's refusal came for a shared folder and a link, and both ways out worked.
- **Mended.** A success kept a signed URL [in a failed command's folder](bugs/failed-command-outlasts-success.md), or [if a `try` found it
  missing](bugs/missing-signed-url-kept-in-state.md).
- **Also found,** each with its status in its entry: [another machine's failed commands](bugs/other-replica-keeps-failed-command.md),
  [an escaped URL](bugs/escaped-signed-url-kept-in-state.md), [a `cancel` with no key](bugs/keyless-cancel-shows-old-secret.md),
  [a replaced token folder](bugs/replaced-token-folder-uncovered.md), [a return to 0.4.0](bugs/parameters-plain-after-going-back.md),
  [a submission's digest](bugs/digest-allows-guessing-parameters.md) and [an old run's modes](bugs/old-run-keeps-wide-modes.md).
- **No bug.** A signed URL that goes from a file to `curl` stays in the journal. It was no argument, and Offshoot never fetched it, so only a
  search of data could tell it from other text, and the rule forbids that. A `Secret` or `read` says where it came from. A `resume` elsewhere
  takes that machine's key, as the manual says.
- **The cipher,** by reading: nonces are random, keys are derived apart for each use, and the run's id is authenticated.
