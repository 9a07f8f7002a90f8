#!/bin/bash
# A backup is copied over a state folder in which later roots have saved checkpoints. The command carries on from the backup's.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'F'
treatment main(at: String) {
    sh('''
        n=$(cat step 2> /dev/null || echo 0); echo $n >> "$AT/starts"; echo $((n + 1)) > new; mv new step; cat "$OFFSHOOT_CHECKPOINT" > /dev/null; exit 1
    ''', env: { AT: at }, checkpoint_files: ["step"])
}
F
resume_twice() { for _ in 1 2; do "$OFFSHOOT" resume -q state 2> said; done; }
"$OFFSHOOT" run -q p.flow at="$W" --state state 2> said
cp -a state backup; resume_twice
cp -a backup/. state; resume_twice
echo "expected starts from 0 1 2 1 2; got $(xargs < starts)"; [ "$(xargs < starts)" = "0 1 2 1 2" ]
