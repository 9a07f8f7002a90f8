# protected-once-not-awaited

Status: fixed

- **Found by:** a model, with a new claim in `checks/history`. Until then any harmful fault excused the loss of a `once` or `live` command.
- **How it showed:** A run failed with "it may run only once" while the command lay frozen on a sound machine: 9 of 60 runs with faults
  only above it, leases of 1 to 1.5 s and a very busy machine.
- **Cause:** There were two.
  1. The successor waited only half a lease for the dormant engine, and then took another, which could only fail the run. An orphan
     first waits up to a second for its last messages to be taken, which a paused parent never does.
  2. A runner that was woken for a parent that had died meanwhile was told to shut down, and killed its commands.
- **Fix:** A runner with a command that may not start again is awaited for as long as it can lie dormant. That alone left 3 of 90. One
  that is woken in vain is sent away as an orphan, and lies dormant again.
- **Cost:** If its machine has vanished without a word, the run fails up to two minutes later than it did. At first that also
  followed a power loss, since an orchestrator that had just started never looked again at a call for a runner that it didn't know.
- **Still allowed:** A freeze that isn't sure by the lease's end, a place that another subgraph needs, and a second fault between a
  thaw and the next token.
- **Tests:** `a_command_that_may_not_start_again_is_awaited_while_its_machine_is_paused`,
  `a_runner_that_is_woken_for_a_parent_that_is_gone_lies_dormant_again`, and the claim `protected_commands_survive`.
