# Searching 3.5 million runs

A week at 500,000 runs a day has to be listed and searched in 200 ms. A search read rows from the newest until its page was
full, so one with few matches read them all, and on SQLite held up the queue meanwhile.

A search now reads the latest 20,000 runs of each status itself, and asks an index of trigrams about the rest: FTS5, or `pg_trgm`.
The first is quick for common texts, and the second for rare ones. Only ended runs are in the index, so claims don't touch it.

These are medians of seven requests, in ms, from `bench/scale/listing.py`, with a debug build on a busy machine and the
database in memory.

| Request | SQLite, first try | SQLite | PostgreSQL |
|---|---|---|---|
| A page, by any status | 3 to 5 | 2 to 4 | 5 to 8 |
| An old page | 676 | 3 | 7 |
| A page of 1,000 | 51 | 20 | 30 |
| A common name, a rare message, an old id, or nothing | 446 to 549 | 23 to 36 | 33 to 51 |
| A common word, in a rare status | 1,795 | 3 | 5 |
| An owner's failures | | 51 | 147 |
| A name of 100,000 runs, all a week old | 435 | 25 | 338 |
| The same among failures, of which it has none | 131 | 127 | 274 |
| Two words that every run has, but never side by side | 458 | 29 | 4,202 |

The first try compared `(status, number)` as a pair, to hold PostgreSQL to that index. SQLite didn't use the pair to seek. It
also read the latest 20,000 runs of any status, which left a rare status to the index.

PostgreSQL missed the target in the last three. Its index gives matches in no order, so all were fetched, and `pg_trgm` has no
trigram that spans two words.

## PostgreSQL, again

Letters now stand in for blanks and punctuation, so trigrams span words. The index also has a label for each status within a block of
32,768 numbers, so a search goes through the blocks from the newest and stops early. That needs no partitions. These are single
runs of the index's statement, in ms, with over 100 processes waiting for 32 cores:

| Search | By blocks, sorted again at the end | One pass for few matches, and no last sort |
|---|---|---|
| A name of 100,000 old runs | 196 | 76 |
| The start of an old id | 211 | 17 |

Blocks alone made a rare text slower than before: for each block, the index reads the trigrams' lists on to their next match. So a
search first asks for 501 matches in one pass. The last sort made the server read one more block, to see that the first had ended.
