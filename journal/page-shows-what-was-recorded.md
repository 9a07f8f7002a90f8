# The page shows what was recorded

**The problem.** A model that used the page in Chromium found seven false statements. In each, the page had inferred something that nobody had recorded:
work from elapsed time, silence from an empty log, a resume from a second root, a repeat from a shared label, and no waits from no answer.

**The rule.** Record the fact, or say that it isn't known. No alternative below was built, so there are no numbers for them.

| Question | Chosen | Passed over |
|---|---|---|
| How long did a command work? | The engine's own count, which already serves to rank items and to judge copies. It leaves out the time in which an input is dry, files are laid out, or an output has no room. | Subtracting `input_micros`, which is only the last wait and so makes a slow reader look idle. A second counter of dry time beside the engine's. |
| Is a step's time comparable? | Only if every item's last attempt succeeded, and its job or run says that no item is left. | Comparing the counts of items between runs, which is a guess. |
| What did a run without a root wait for? | `parked_for` in `run_finished`. | Reading the message. |
| What did it wait for after its last command? | An engine, for as long as a place had none at all, or an approval that got no answer. | Every open request. No event says that a pool has withdrawn one. |
| When did it end? | `ended_at`, beside `finished_at`. | Back-dating `finished_at`, after which an outage longer than `--keep-for` would expire a run unseen. |
| Were two runs alike? | Their parameters are decrypted and compared, if they share a commit that has a failed test. | A digest in the tally, which would allow guesses at a password. |

**What the count can't see.** A command that computes while its input is dry counts as waiting, since the engine knows only the pipes. An item that
succeeds twice, as when its result is lost and made again, counts twice in that run. `ended_at` is on the root's clock, and is held between the
service's own times.
