#!/bin/bash
# Regular expressions that differ for each item aren't counted against `--memory`.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'END'
treatment main(step: Int) {
    range(60) | each(i => {
        let pattern = join(['''\w{100}''', "{i * step}"], "")
        sh("echo a; sleep 2") | lines() | filter(line => matches(line, pattern)) | unlines()
    }, width: 60) | stdout()
}
END
peak_mib() { /usr/bin/time -o peak -f %M "$OFFSHOOT" run -q p.flow step=$1 --memory 128MiB && echo $(($(cat peak) / 1024)); }
same=$(peak_mib 0) && [ "$same" -le 128 ] || exit 99
distinct=$(peak_mib 1) || exit 99
echo "expected at most 128 MiB; got $distinct, and $same with one pattern"; [ "$distinct" -le 128 ]
