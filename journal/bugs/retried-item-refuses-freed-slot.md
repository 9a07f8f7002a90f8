# retried-item-refuses-freed-slot

Status: open
Part: 2
Summary: If a pool stands still and its first item waits for a retry, a later item may give way to it for ever, on the one engine that the first avoids.

- **Found by** a model, in the simulator, in 1 of 300 seeds of one program: items with `retries: 1` on a pool of 3, windows of 29 bytes, and a reader that
  stops early.
- **How it showed.** Item 3 had failed on an engine and waited for a slot. Every 6 s item 6 was stopped on that very engine, and got its slot back.
- **Likely cause.** By reading: `preempt_pools` stops the latest item wherever it runs, and `free_member` refuses an engine in the waiting item's `failed_on`.
