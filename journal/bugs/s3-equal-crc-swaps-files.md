# s3-equal-crc-swaps-files

Status: fixed

Found by a model, testing connectors.

**How it showed.** Different files of one length and CRC-64, on their way from a hand-off to S3, all got the first one's
bytes, with exit 0.

**Cause.** The root knew a staged body by its length and CRC. Files that end in their own CRC all have the same.

**Fix.** It knows the body by its BLAKE3. A run that an older release began must name the objects that it named before,
so it keeps the old key, reads the object behind it, and takes the new key if that has other bytes.

**Test.** `files_of_one_length_and_crc_keep_their_own_bytes`, in `crates/cli/tests/runs/transfers/objects.rs`. It also
runs the branch for older runs.

**Cost.** Staged bytes are hashed once more. Speed not measured.
