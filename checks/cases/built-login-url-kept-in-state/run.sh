#!/bin/bash
# The signature of a URL that is built from parts, or read from data, stays in a finished run's state.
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
try "$url?sig=" q7Zr0wXk3mPv || { echo "a signature in a parameter of its own has stayed"; exit 1; }
# Only the root before the last reads this URL, which a command gives.
cat > p.flow <<'FLOW'
treatment main(at: String) {
    let saved = read(sh('''cat "$AT/url"''', env: { AT: at }).stdout | text()) | write("out")
    sh('''test -e "$AT/go"''', env: { AT: at }, after: [saved])
}
FLOW
rm -r state out; printf %s "$url?sig=q7Zr0wXk3mPv" > url; "$OFFSHOOT" run -q p.flow at="$W" --state state 2> said
[ -s out ] && grep -rqa q7Zr0wXk3mPv state || { echo "the control, an unfinished run, lacks the URL"; exit 99; }
touch go; "$OFFSHOOT" resume -q state || exit 99
! grep -rla q7Zr0wXk3mPv state || exit 1
rm state/outcome.json; "$OFFSHOOT" resume state 2>&1 | grep -q 'already succeeded'
