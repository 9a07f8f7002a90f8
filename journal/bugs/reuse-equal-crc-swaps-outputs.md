# reuse-equal-crc-swaps-outputs

Status: fixed

- **Found by** a model, testing connectors.
- **How it showed.** `--reuse` gave one command the large output of another with the same length and CRC-64. Inputs were confused in the same way.
- **Cause.** Streams were matched by the checksum that recovery keeps.
- **Fix.** They are matched by BLAKE3.
- **Test.** `settled_outputs_of_one_length_and_crc_are_told_apart` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** As for [cache-mixes-attempts](cache-mixes-attempts.md). A command that exits before it has been fed all of its input isn't noted.
