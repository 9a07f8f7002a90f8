#!/bin/bash
# 0.3.0 brought back only the newest checkpoint. A command that counts on that now picks an earlier one, and repeats output.
W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
cat > p.flow <<'F'
treatment main(last: String) {
    sh('''
        n=$(ls ckpt | tail -n 1); start=${n:-0}; n=$start
        while ((n++ < 11)); do echo $n; sleep .2; : > new; mv new ckpt/$n; [ $start-$n != 0-$LAST ]; done
    ''', env: { LAST: last }, checkpoint_files: ["ckpt/*"], retries: 3) | stdout()
}
F
try() { got=$("$OFFSHOOT" run -q p.flow last=$1 | xargs); [ "$got" = "$(seq 11 | xargs)" ]; }
try 9 || { echo "the control failed: $got"; exit 2; }
try 10 || { echo "expected 1 to 11; got $got"; exit 1; }
