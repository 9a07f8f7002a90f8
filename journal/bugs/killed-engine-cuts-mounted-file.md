# killed-engine-cuts-mounted-file

Status: fixed

- **Found by:** a model, testing `mounted` and `read_git`.
- **How it showed:** When its engine was killed, `cat film | wc -c >> effect` wrote 1,048,576 for a file of 6,000,001 bytes, four times in four.
  A command that publishes what it reads would have published a part.
- **Cause:** Only the engine held the FUSE device, so every read failed before the guard had killed the command.
- **Fix:** The guard holds a copy, as it does of input pipes. It closes that once it has sent SIGKILL, since some reads hold up even a killed process.
- **Test:** `no_read_fails_between_the_end_of_an_engine_and_that_of_its_command` in crates/cli/tests/runs/transfers/mounted.rs.
