"""A worker for worker.flow. Whatever is slow to load goes before the loop."""

import json
import sys

for line in sys.stdin:
    request = json.loads(line)
    words: list[str] = request["item"].split()
    score = {
        "words": len(words),
        "mean_length": sum(map(len, words)) / max(len(words), 1),
    }
    print(json.dumps({"id": request["id"], "result": score}), flush=True)
