#!/bin/bash
# A program saves a page, and then fetches it from the web server to check it. The fetch doesn't wait for the file to appear, so the old page passes the check for a broken new one, with exit 0.
. "$(dirname "$0")/../lib.sh"
mkdir site; bg python3 -m http.server 8123 -b 127.0.0.1 -d site > /dev/null 2>&1; until_ 'curl --noproxy "*" -f http://127.0.0.1:8123/'
export no_proxy=127.0.0.1
try() {
    cat > p.flow <<END
treatment main() {
    let saved = sh('''echo broken; $2''') | write("site/page")
    if saved > 0 {
        let served = read("http://127.0.0.1:8123/page") | text()
        trim(served) == "sound" || fail("the site serves {served}")
        $1
    }
}
END
    passed=0
    for _ in $(seq 10); do
        rm -rf state; echo sound > site/page
        if "$OFFSHOOT" run -q p.flow --state state 2> said > /dev/null; then passed=$((passed + 1)); else grep -q 'serves broken' said || { cat said; exit 99; }; fi
    done
}
try 'served | bytes() | stdout()' true; [ $passed = 0 ] || { echo "control, which also prints the page: $passed passed"; exit 99; }
try '' true
echo "expected the check of the broken page to fail all 10 runs; $passed exited with 0, and the site has: $(cat site/page)"
[ $passed = 0 ]
