#!/bin/bash
# A command fails between the rename of its data and that of its pointer. The retry has the output up to the first.
W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
cat > p.flow <<'END'
treatment main(mark: String, stop: String) {
    sh('''
        fail_once() { if [ "$STOP" = "$1" ] && mkdir "$MARK"; then sleep 1; exit 1; fi; }
        if [ ! -e ckpt/latest ]; then
            echo trained; sleep 1; : > new; mv new ckpt/data; fail_once between; : > new; mv new ckpt/latest; fail_once after
        fi
    ''', env: { MARK: mark, STOP: stop }, checkpoint_files: ["ckpt/*"], retries: 1) | stdout()
}
END
[ "$("$OFFSHOOT" run -q p.flow mark="$W/a" stop=after)" = trained ] || exit 2
[ "$("$OFFSHOOT" run -q p.flow mark="$W/b" stop=between)" = trained ]
