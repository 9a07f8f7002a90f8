#!/bin/bash
# A worker answers while it has a kept file open, on which its engine can get no lease. The file is saved empty, with exit 0.
. "$(dirname "$0")/../lib.sh"
[ "$(id -u)" = 0 ] || { echo "needs root, to give a file away"; exit 99; }
cat > p.flow <<'F'
treatment main(owner: Int) {
    (items([owner]) | to_json() | exec(["python3", "-c", '''
import json, os, sys
for line in sys.stdin:
    request = json.loads(line)
    result = open(request["folder"] + "/result", "w")
    os.fchown(result.fileno(), request["item"], -1)
    result.write("whole\n")
    print(json.dumps({"id": request["id"], "result": 1}), flush=True)
'''], worker: true, keep: ["result"])).files | write_files("out")
}
F
run() { timeout 50 setpriv --bounding-set -lease "$OFFSHOOT" run -q p.flow owner=$1 --grace 1s 2> said; }
run 0; grep -q 'still open' said || { cat said; echo "the control, with a file of its own, failed"; exit 99; }
run 65534; status=$?
echo "expected a failure, or the whole file; got exit $status and $(cat out/result 2> /dev/null | wc -c) of 6 bytes"
[ $status != 0 ] || [ -s out/result ]
