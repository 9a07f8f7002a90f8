#!/bin/bash
# The signature of a URL that is built from parts stays in a finished run's state.
. "$(dirname "$0")/../lib.sh"
mkdir site; echo content > site/file
bg python3 -u -m http.server --bind 127.0.0.1 --directory site 0 > server 2>&1
until_ 'grep port server'; url=http://127.0.0.1:$(grep -oP 'port \K[0-9]+' server)/file
echo 'treatment main(url: String, more: String) { read("{url}{more}") | write("out") }' > p.flow
try() {
    rm -rf state out; "$OFFSHOOT" run -q p.flow url="$1" more="$2" --state state || { echo "the run failed"; exit 99; }
    ! grep -rqa q7Zr0wXk3mPv state
}
try "$url?sig=q7Zr0wXk3mPv" "" || { echo "the control, with the URL in one parameter, failed"; exit 99; }
try "$url?sig=" q7Zr0wXk3mPv
