#!/bin/bash
# Behind a proxy that removes the `Server` header, a sink accepts a key that SeaweedFS then hides from globs.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
start_s3
bg python3 -c '
import asyncio, sys
async def pass_on(reader, writer):
    while data := await reader.read(65536):
        writer.write(data.replace(b"\r\nServer:", b"\r\nHidden:"))
    writer.close()
async def relay(asked, answers):
    answered, requests = await asyncio.open_connection("127.0.0.1", int(sys.argv[1]))
    await asyncio.gather(pass_on(asked, requests), pass_on(answered, answers))
async def main():
    await (await asyncio.start_server(relay, "127.0.0.1", 9001)).serve_forever()
asyncio.run(main())' "${AWS_ENDPOINT_URL##*:}"
AWS_ENDPOINT_URL=http://127.0.0.1:9001; until_ 's3 GET test -f'
echo 'treatment main(to: String) { bytes("x") | write(to) }' > p.flow
"$OFFSHOOT" run -q p.flow to=s3://test/lib.version/a || exit 2
"$OFFSHOOT" run -q p.flow to=s3://test/lib.versions/a 2> said && { echo "expected a refusal; got exit 0"; exit 1; }
grep -q 'out of its listings' said || exit 2
