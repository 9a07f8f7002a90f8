#!/bin/bash
# The removals of `0` and `1` are in doubt. `--again` for either opens both names, and one for another object opens none.
. "$(dirname "$0")/../lib.sh"
start_s3; bg python3 "$HERE/relay.py" "${AWS_ENDPOINT_URL##*:}" 2> relay.log
export AWS_ENDPOINT_URL=http://127.0.0.1:9900; until_ 's3 GET test -f'
cat > p.flow <<F
treatment main() {
    range(4)
        | each(n => sh('''until [ -e "\$GO" ]; do sleep .1; done; echo''', env: { GO: "$W/go{n}" }) | file("{n % 3}"), width: 1)
        | write_files("s3://test/out", retain: 1)
}
F
bg "$OFFSHOOT" run -q p.flow --state state 2> log
for n in 0 1 2; do touch go$n; until_ '[ "$(s3ls out/)" = out/$n ]'; done
touch go3; wait $LAST; grep -q "again 's3://test/out/0'" log || { echo "it didn't ask: $(cat log)"; exit 99; }
"$OFFSHOOT" resume -q state --again s3://test/other 2> log && { echo "another object's word has opened the name"; exit 1; }
"$OFFSHOOT" resume -q state --again s3://test/out/1 2> log; got="$? $(s3ls out/ | xargs)"
echo "expected 0 out/0; got $got: $(head -n 1 log)"; [ "$got" = "0 out/0" ]
