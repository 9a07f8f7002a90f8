# Lambdas over batches of records

## The problem

`read | lines | filter(line => !contains(line, "DEBUG")) | map(line => "> {line}") | unlines` should pass 20 million
lines of 50 bytes a second. With each stage on its own thread, that leaves 50 ns a line for the slowest stage, the
engine's share included. An owned `Value` costs a reference count for each string that is decoded, and an allocation for
each that is made.

All figures are ns for each input line, from `cargo bench -p offshoot-builtins`: a million lines in pieces of 256 KiB,
the median of 7 rounds. The machine was a 32-core AMD EPYC VM that was also compiling (load 13 to 28), and the same
binary varied by up to 50% between runs. No engine is involved: the benchmark steps the treatments itself.

## The options

| Option | Verdict |
|---|---|
| Decode each item to a `Value`, and walk the `Expr` | Not built. It pays the counts and allocations above. |
| Evaluate a column at a time | Not built. It is likely fastest on numbers, but `if`, `&&` and failures need masks, and single values still need a second evaluator. |
| Typed closures for common forms, with `Value`s for the rest | Not built. Two evaluators must agree, and one unusual function makes a lambda many times slower. |
| One tree walker over borrowed views, with an arena | Chosen. `eval` is a wrapper round it, so there is one meaning. |

A `View` borrows from the batch, from a captured value or from an arena that is reset after each item. `Lambda::new` fills
in captured values, and builds the searcher for a known needle or regular expression once.

## What made it fast

**Passing views by reference.** The first walker returned each 24-byte view by value. The guess was 15 ns for `filter`, and
it took 36. Adding one field to a sum took 35 too, so the cost was the walk and not the search. The likely cause is that a
view is written as separate words and then copied with one 16-byte load, which can't be forwarded from those stores: the
copies that remain are the hottest instructions in `perf annotate`. Now a node writes to its caller's slot, or gives a
reference to a view that exists. The same change inlined the decoding of scalars. Old and new, run one after the other:

| Stage | By value | By reference |
|---|---|---|
| `filter` with `contains` | 36.7 | 19.1 |
| `map` with interpolation | 37.4 | 22.2 |
| `filter` with a regular expression | 59.3 | 38.2 |
| `filter` on a record's field | 50.7 | 33.9 |
| `fold` of a record's field | 38.9 | 14.6 |
| `map` with `split` and an index | 102.8 | 92.9 |

**Taking over the output buffer in one write.** Alone, the four stages took 15, 18, 17 and 6 ns. On four threads the chain
took 62, as if it ran on one. Two guesses were wrong: raising glibc's mapping and trim thresholds changed nothing, and the
threads did run at once. Each thread's own CPU time had doubled or trebled. A recycled buffer was last read by another core,
so the small writes to it seem to wait for one cache line after another. Three alternating runs of ten million lines, with
the engine's allocator settings:

| Before each batch | Chain of four threads |
|---|---|
| Nothing | 41.0, 48.9, 44.9 |
| Read one byte of each cache line of the input | 41.6, 63.8, 48.9 |
| Fill the output buffer | 28.5, 27.2, 26.3 |
| Both | 30.8, 35.1, 30.6 |

Warming the input didn't help, and filling the output did, so `batch_for` fills it. The worst single round with it was 37 ns.

## Where it stands

The chain takes 29 ns a line (23 to 34), which is 35 million lines a second. A whole run of `xor`, `random_bytes` or
`sha256` over 64 bytes, its start included, takes 97, 182 and 244 ns.

Records are slower than strings, since every field is decoded whether or not the lambda reads it. `split` makes every part
even if only one is used. A pattern that differs from item to item is compiled for each.
