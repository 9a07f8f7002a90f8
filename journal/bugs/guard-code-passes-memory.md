# guard-code-passes-memory

Status: fixed

- **Found by** a model, which ran the tests of memory with a copy of the binary, on [a slow machine](../slow-machines.md).
- **How it showed.** At `--memory 64MiB`, a root and its guard took 65.6 MiB with 10,000 waiting outputs, and 64 with 300 commands.
- **Cause.** The budget leaves 11 MiB for the guard. Linux maps a whole folio for each page of code that is used, and those of a copied
  binary are large. So the guard took 14 MiB, and 10.5 only where it had just been linked.
- **Fix.** Below 128 MiB, the guard cuts its code into mappings of eight pages as it starts. Its peak is then that of its start,
  11.6 MiB, and the two runs took 63.5 and 60.5. A binary that was just linked takes 61.5 for the first, so the margin is still thin.
- **Test.** `thousands_of_outputs_wait_for_a_command_within_the_limit`, if the binary is a copy.
