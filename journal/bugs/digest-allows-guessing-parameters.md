# digest-allows-guessing-parameters

Status: open
Part: 1
Summary: A copy of the service's database allows guesses at a run's short parameters, although they are encrypted.

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** By reading: `runs.digest` is a plain hash of the submission with its parameters, and the rest of that is stored beside it.
  The manual says that a copy of the database gives none away. `Secret`s aren't in the hash.
- **Cause.** The digest tells a repeat from another use of a key. A keyed one must outlast a change or loss of the service's key, and
  agree with earlier replicas and the notes in the bucket.
