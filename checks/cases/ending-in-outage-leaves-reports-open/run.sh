#!/bin/bash
# A service's run is cancelled, and its bucket goes away just then. It ends all the same, but once the bucket is back its events
# still lack `run_finished`. Needs weed and python3.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"
cat > relay.py <<'END'
import asyncio, sys
async def copy(reader, writer):
    while data := await reader.read(65536): writer.write(data); await writer.drain()
    writer.close()
async def relay(reader, writer):
    there, back = await asyncio.open_connection("127.0.0.1", int(sys.argv[1]))
    await asyncio.gather(copy(reader, back), copy(there, writer), return_exceptions=True)
async def main(): await (await asyncio.start_server(relay, "127.0.0.1", 9000)).serve_forever()
asyncio.run(main())
END
start_s3; port=${AWS_ENDPOINT_URL##*:}; AWS_ENDPOINT_URL=http://127.0.0.1:9000
open_bucket() { bg python3 relay.py $port; relay=$LAST; until_ 's3 HEAD test -I'; }
open_bucket; serve 7410 --state s3://test/runs
cat > p.flow <<END
treatment main() {
    sh('''trap 'touch $W/stopping; until [ -e $W/go ]; do sleep .05; done; exit' TERM; touch $W/began; while :; do sleep .1 || :; done''')
}
END
try() {  # HAS_OUTAGE
    rm -f began stopping go; id=$(submit 7410 p.flow --grace 60s) || exit 99; until_ '[ -e began ]'
    submit 7410 --cancel $id > /dev/null; until_ '[ -e stopping ]'; ! $1 || kill $relay; touch go
    until_ "has_ended 7410 $id"; ! $1 || open_bucket
    eventually "api 7410 runs/$id/events | tail -n 1 | grep run_finished" 200
}
try false || { echo "the control, with no outage, failed"; exit 99; }
try true || { echo "expected the events to end with run_finished; got $(api 7410 runs/$id/events | tail -n 1)"; exit 1; }
