#!/bin/bash
# A command removes each checkpoint folder within 50 ms of making it. Hardly any is saved, and nothing says so.
W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
cat > job.py <<'F'
import os, shutil, sys, time
retained, at = int(sys.argv[1]), sys.argv[2]
for n in range(1, 801):
    os.mkdir("new"); open("new/step", "w").write(str(n)); os.rename("new", f"ckpt/{n}")
    shutil.rmtree(f"ckpt/{n - retained}", True); time.sleep(0.012)
F
echo 'treatment main(at: String, n: String) { exec(["python3", "{at}/job.py", n, at], checkpoint_files: ["ckpt/*"]) on engine() }' > p.flow
try() { "$OFFSHOOT" run p.flow at="$W" n=$1 2> said || exit 2; saves=$(grep -c 'checkpoint: saved' said); }
try 1000; usual=$saves; [ $usual -ge 4 ] || { echo "the control, which removes none, had $usual saves"; exit 2; }
try 1
echo "expected about $usual saves, as when it removes none; got $saves, and $(grep -c "isn't saved" said) warnings"
[ $((saves * 2)) -ge $usual ]
