# releases-share-version

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A host of `e4f34fd` joined, and was given engines that could never start.
- **Cause:** Both releases were called 0.1.0, and the version is all that is compared.
- **Fix:** The version is 0.2.0.
- **Test:** The orchestrator's tests of the refusal of another version.
- **Cost:** All machines are upgraded together, as the manual already asked.
