"""The rows, by group."""

from groups import (
    builtins,
    crowds,
    data,
    examples,
    features,
    frames,
    graphs,
    latency,
    link_examples,
    link_jobs,
    links,
    memory,
    moves,
    recovery,
    stock,
    storms,
    tools,
    waits,
)

GROUPS = {
    "waits": waits.ROWS,
    "stock": stock.ROWS,
    "graphs": graphs.ROWS,
    "data": data.ROWS + latency.ROWS,
    "links": link_jobs.ROWS + links.ROWS + link_examples.ROWS + crowds.ROWS,
    "rough-links": link_jobs.ROUGH_ROWS + links.ROUGH_ROWS + link_examples.ROUGH_ROWS,
    "memory": storms.ROWS + memory.ROWS,
    "recovery": recovery.ROWS + moves.ROWS,
    "builtins": builtins.ROWS,
    "features": features.ROWS,
    "frames": frames.ROWS,
    "tools": tools.ROWS,
    "examples": examples.ROWS,
}
