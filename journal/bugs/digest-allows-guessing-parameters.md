# digest-allows-guessing-parameters

Status: fixed

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** By reading: `runs.digest` was a plain hash of the submission with its parameters, and the rest of that is stored beside it.
- **Fix.** A run with parameters has no stored digest: a repeat is compared with the decrypted submission. The pass that encrypts parameters
  removes earlier digests. A key's note in the bucket has its digest encrypted, but one that 0.4.0 wrote stays until its run expires.
  While a replica of an earlier release is there, digests are still stored, since it would refuse a repeat without one.
- **Test.** `checks/cases/service-keeps-plain-parameters`.
