#!/bin/bash
# A killed root's removal of a checkpoint's old parts reaches the bucket late, after its successor has saved one with a part of the same bytes.
. "$(dirname "$0")/lib.sh"
start_s3
bg python3 "$HERE/proxy.py" 7300 "${AWS_ENDPOINT_URL##*:}"; until_ 'curl -s http://127.0.0.1:7300/'
cat > p.flow <<'F'
treatment main(at: String) {
    sh('''
        found=$(ls ckpt); echo ${found:-nothing} >> "$AT/starts"
        save() { mkdir new; head -c 4M /dev/zero | tr '\0' $2 > new/data; rm -rf ckpt/*; mv new ckpt/$1; }
        case $(wc -l < "$AT/starts") in
            1) save 1 a; until [ -e "$AT/go" ]; do sleep .1; done; save 2 b; sleep 600;;
            2) save 3 a; sleep 600;;
        esac
    ''', env: { AT: at }, checkpoint: ["ckpt/*"]) on engine()
}
F
try() {
    rm -f starts go held-* passed; touch hold-DELETE
    AWS_ENDPOINT_URL=http://127.0.0.1:7300 bg "$OFFSHOOT" run p.flow at="$W" --state s3://test/$1 --lease 5s 2> said; root=$LAST
    until_ 'grep "checkpoint: saved" said'; touch go
    until_ '[ -e held-DELETE ]'; kill -9 $root; wait $root 2>/dev/null
    [ $1 = late ] || { rm hold-DELETE; until_ '[ -e passed ]'; }
    bg "$OFFSHOOT" resume s3://test/$1 --events $1.jsonl 2> $1.said; root=$LAST
    until_ "grep 'saved .ckpt/3' $1.said"; rm -f hold-DELETE; until_ '[ -e passed ]'; sleep 1
    kill -9 $(grep engine_started $1.jsonl | tail -n 1 | grep -o '"pid":[0-9]*' | cut -d: -f2)
    wait $root || exit 2; got=$(tail -n 1 starts)
}
try prompt; [ $got = 3 ] || { echo "control, with no delay: $got"; exit 2; }
try late
echo "expected the third attempt to find 3, which was saved; it found $got:$(grep -o ' it is damaged' late.said)"
[ $got = 3 ]
