# coarse-disk-saves-secret-files

Status: fixed

- **Found by:** a model.
- **How it showed:** On a scratch disk that keeps whole seconds, what a failed command made from its secret in its first second
  is saved for `shell`.
- **Cause:** A file's time of change was compared with the system's clock.
- **Fix:** The moment is read from a new file on the scratch disk, and a tie counts as a change.
- **Test:** `checks/cases/coarse-disk-saves-secret-files`.
- **Cost:** One empty file for such a command. On a coarse disk, inputs from that same second are left out of the shell.
