# busy-gpu-keeps-agent-out

Status: fixed

- **Found by** a model, testing the fix of `new-agent-gives-busy-gpu`. No release had it.
- **How it showed.** An agent was started beside one that was finishing, whose engine held one of the host's two GPUs. The host
  took no work at all, and a run that needed the other GPU failed at its deadline.
- **Cause.** That fix made an agent wait to join until all its GPUs were free.
- **Fix.** It joins at once. It still looks before it gives a GPU out, and refuses an engine for which too few are free.
- **Test.** `checks/cases/busy-gpu-keeps-agent-out`.
- **Cost.** A host that has refused an engine is passed over for a while, if another would do.
