# early-kill-ends-stdin

Status: open

- **Found by** a model, from a gap that the fix of [ctrl-c-ends-stdin](ctrl-c-ends-stdin.md) left.
- **How it shows.** The producer of `stdin()` dies over 250 ms before the root is stopped. `resume` is given the whole input, and succeeds with the part.
- **Cause.** A pipe does not say why it ended, and `resume` reads no input once the end is saved.
- **Tried.** Nothing more than [ctrl-c-ends-stdin](ctrl-c-ends-stdin.md) weighs.
