# stalls-under-loss

Status: open

Found by a model, on machines with a lossy network. See "Steady random loss" in [overload](../overload.md), with what was
tried.

**Tried.** Nothing more. [congestion-called-a-cut](congestion-called-a-cut.md) may have been part of it, but it wasn't
measured again.
