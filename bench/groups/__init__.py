"""The rows, by group."""

from groups import data, latency, memory, storms

GROUPS = {
    "data": data.ROWS + latency.ROWS,
    "memory": storms.ROWS + memory.ROWS,
}
