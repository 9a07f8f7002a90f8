# Messages that decode but make no sense

## The problem

Engines checked the form of one another's messages, and trusted their sense. The simulator was given a mode that alters
one field, list or payload of one message in a run. Of 4,000 seeds with five such runs each, 624 failed. They crashed at
39 places, one by asking for 32 GiB, and 21 ran out of time. Nine gave wrong bytes from altered stream data: a
connection's digest was compared only at its end, after a live sink had been acknowledged. Another 10% of the runs hung.

## Options

| Option | Outcome |
|---|---|
| Handle a bad index wherever it is used | Not built. These were found by chance, and each would need its own way to recover. |
| A checksum on each message | Not built. It would pass the test and protect nothing: TLS covers the same bytes, and a faulty engine would checksum its own mistake. |
| Check each message once, against what its receiver knows | Chosen. |
| Type-check a shipped plan | Not built: it is a second compiler. Only the root makes plans, so each carries the root's digest. A plan doesn't know the types of its arguments either, so those have only their sender's digest. |
| Make the item readers return errors | Not built. Every built-in and the evaluator would pay on each item, within one engine too. Items are checked against their type where they enter an engine, for about 2% of the CPU of `records.flow`. |
| End a run in which nothing moves | Not built. It is the only cure for a lie that amounts to a lost message. But a command that computes for an hour, or a slow link between two siblings, looks the same, and ending a sound run is the worse fault. `--timeout` does it for those who ask. |

## What was wrong at first

- "A block that ends in full has a value" refused sound engines in 4% of seeds. The status of a caught command has none.
- An engine's messages to itself were let through. A false address can join two of its own connections of different types.
- A slot's number that was altered to another slot's gave the wrong stream, with a digest that matched. A ticket now starts
  with its slot.
- Two rules were dropped after reading the code, though no seed had broken them. A reader can move backwards when a
  repeatable command fails earlier than before, so an `each` may have joined more items than its offset allows.

The mangling also found a fault that needs no lie. When the root found a replay diverging inside a sink that it ran for
another engine, ending the run dropped that sink under the call that was using it, and the root panicked.

## What is left

Of 382,174 mangled runs, none crashed, 50.7% were refused and then kept every promise, and 45.8% did no harm. The rest were
lies that could have been true:

| Result | Share | For example |
|---|---|---|
| The run fails with a message | 1.8% | A false digest in a last mark, which looks like a command that diverged |
| It waits for ever | 1.5% | A credit for a channel that has closed, in place of the open one |
| An engine outlives its lease | 0.2% | A grant that answers a later ask than it does |
| An output is wrong or missing, or a `once` command starts twice | 0.04% | Another state in a mark; an end that says it was caught |
