# reprieve-outlasts-take-over

Status: fixed

- **Found by** reading. It was never seen.
- **How it could show.** A drained engine's commands are in their grace as the run is taken over. The old root gave them a whole lease, whatever was left of
  its own, so they could overlap the next attempt.
- **Fix.** A reprieve has a length, which ends with the root's own lease. See [pulses](../pulses.md).
- **Test.** `a_drained_command_is_gone_before_a_successor_starts_it_again`.
