# Tests that were loosened between `e4f34fd` and `7c2986b`

A model that hadn't written the changes read each, and judged it.

| Change | Verdict |
|---|---|
| `a3fea61` deleted the story `at_full_capacity_a_frozen_readers_replacement_takes_its_place_and_not_its_producers` | Its message gives no reason, and the story passes. It is back. |
| `3c21684`, the settling story | The old one was wrong: the simulator doesn't resume a run that has failed, so it can't pass. The new one checks the copy, but not that a `resume` uses it. |
| `8bc6531` and `9225379`, the HLS fault test | The second restored the kill with pieces on their way. That variant no longer says exactly which steps restart, since it depends on how far the encoders are. Every frame is still checked. |
| `4f8c688`, a fault needn't cost a byte | As strict. It asks for a lost engine instead, and the upper limit is the same. |
| `a0af0e7`, the history check allows a duplicate's race | Narrow: only with `duplicate`, and two attempts that overlap. Its self-test has two cases that must still fail. |
| `bee4763`, an unnamed pool may use more engines in all | It follows the manual, which promises a number at once. That is now checked. |
| `8de6d62`, `survives` for `live` output that outgrows the spool | It follows the manual, and applies only to programs with that trait. The self-test keeps the other case failing. |
| `2ba42e8`, the meaning check allows commands that start on output which is taken back | It excuses a bug: [starts-on-output-taken-back](bugs/starts-on-output-taken-back.md). |
| The straggler stories and the tests of compression | No assertion was dropped. Those of compression follow its new levels. |

## Since `7c2986b`

`8650b4f` had the simulator compile without any lint, since one new lint refuses many of its programs: they save what a `try`
gives and never read its `ok`. Every other lint refuses a program there again, as all did in `7c2986b`, and the programs
for real commands must pass that one too. Adding `if t.ok {}` to the rest would have changed what every seed and story runs,
and left untested a graph that stored runs still have.

## Older cases that 0.4.0 breaks on purpose

Each passed with only this change.

- `backlog-starves-other-team`, `key-shared-across-teams` and `neighbour-fills-disk-ends-run` need `--teams-trust-each-other`.
- `give-back-overlaps-frozen-engine` needs `> /dev/null` on its background loop, which otherwise holds a `stdout` that is read.
