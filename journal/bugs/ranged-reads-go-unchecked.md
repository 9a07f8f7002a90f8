# ranged-reads-go-unchecked

Status: fixed
Class: A
Group: 16

- **Found by** a model, on 0.5.0.
- **How it showed.** `chunks`, `mounted` and most multipart objects are read with no checksum, so damage on the way can reach a command or `append`.
- **Fix.** Over plain HTTP, a whole multipart object is compared with the checksum of its parts, and what no checksum covers is fetched until two downloads agree: [the rule](../rule-objects.md). What is left is [long-stream-damage-found-late](long-stream-damage-found-late.md) and [lasting-damage-in-range-unnoticed](lasting-damage-in-range-unnoticed.md).
- **Cost.** 1 GB took 1.5 times as long through `chunks`, with twice the bytes, and 1.7 times as long whole, for its MD5.
- **Test.** `checks/cases/ranged-reads-go-unchecked`.
