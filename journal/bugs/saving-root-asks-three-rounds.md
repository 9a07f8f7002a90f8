# saving-root-asks-three-rounds

Status: fixed
Class: B
Group: 10

- **Found by** a model, on plain runs with 1.4 to 2.6 s a request. One lost three engines, and another failed for two lost `once` commands.
  Around 3 s, a command on the root started 13 times, and once in 0.5.0.
- **Cause.** While a save was under way, an ask read the number after it twice, and so took three rounds. Three of 2 s barely fit in the hold.
- **Fix.** The first reading serves. A fence from before the ask can be no further on, and the root's own object is still read last.
- **Then.** On a debug build, 8 of 8 such runs succeeded, and none started a command twice. Three of them had 2.1 to 3.9 s a request.
- **What is left.** [slow-store-stops-command](slow-store-stops-command.md).
- **Test.** `an_ask_behind_a_save_takes_two_rounds`.
