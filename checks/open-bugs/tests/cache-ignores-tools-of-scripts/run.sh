#!/bin/bash
# A tool that a cached script starts through another is upgraded. The next run gives the old tool's result, with exit 0.
. "$(dirname "$0")/../lib.sh"
mkdir tools; PATH=$W/tools:$PATH
install_tool() { printf '#!/bin/sh\necho %s\n' $1 > tools/compile; chmod +x tools/compile; }
run() { timeout 25 "$OFFSHOOT" run -q p.flow --cache cache || exit 99; }
try() {  # COMMAND
    echo "treatment main() { $1 | write(\"out\") }" > p.flow
    install_tool old; run; [ "$(cat out)" = old ] || exit 99
    install_tool newer; run; got=$(cat out); [ "$got" = newer ]
}
printf '#!/bin/sh\ncompile\n' > tools/build-all; chmod +x tools/build-all
try 'sh("compile", cache: true)' || { echo "the control, in which the script names the tool, gave $got"; exit 99; }
try 'sh("build-all", cache: true)'; verdict=$?
echo "expected the result of the newer tool; got that of the $got one"; [ $verdict = 0 ]
