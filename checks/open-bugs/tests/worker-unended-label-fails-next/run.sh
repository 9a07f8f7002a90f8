#!/bin/bash
# A `worker` that prints text with no newline that ends in a blank or a separator, such as `waiting... `, fails the next item.
. "$(dirname "$0")/../lib.sh"
cat > w.py <<'END'
import json, sys, time
for line in sys.stdin:
    print(json.dumps({"id": json.loads(line)["id"], "result": 1}), flush=True)
    time.sleep(.3); print(sys.argv[1], end="", flush=True)
END
try() {
    cat > p.flow <<END
treatment main() {
    range(3) | each(n => items([n]) | to_json() | exec(["python3", "$W/w.py", "$1"], worker: true), width: 1) | write("out")
}
END
    timeout 20 "$OFFSHOOT" run -q p.flow 2> err
}
try '' || { echo "the control failed: $(head -1 err)"; exit 99; }
try 'waiting... ' && exit 0
echo "expected exit 0; got: $(head -1 err)"; exit 1
