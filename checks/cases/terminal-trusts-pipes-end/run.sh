#!/bin/bash
# A run is fed by a pipe, shows its progress on a terminal, and is killed. `resume` must ask whether the pipe had given all.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<END
treatment main() { stdin() | sh('''wc -l; touch $W/fed; until [ -e $W/go ]; do sleep .1; done''') | write("out") }
END
asks() {  # REDIRECTION
    rm -rf state go fed out
    local run="seq 10 | '$OFFSHOOT' run p.flow --state state --lease 2s $1 & echo \$! > pid; wait"
    bg env -u CI TERM=xterm python3 -c 'import pty, sys; pty.spawn(["bash", "-c", sys.argv[1]])' "$run" > screen
    until_ '[ -e fed -a -s pid ]'; kill -9 "$(cat pid)"; rm pid; wait $LAST; touch go
    timeout 100 "$OFFSHOOT" resume -q state < /dev/null 2> log
    grep -q -- --saved-stdin log && [ ! -e out ]
}
asks '2> /dev/null' || { echo "the control, with no terminal: $(cat log)"; exit 99; }
asks '' || { echo "expected a question, and no output; got: $(cat log out)"; exit 1; }
