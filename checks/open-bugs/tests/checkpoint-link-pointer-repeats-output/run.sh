#!/bin/bash
# If a symbolic link among the matches names the newest checkpoint, a retry gets the link of the step before, and repeats output, with exit 0.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'F'
treatment main(mark: String, save: String) {
    let job = sh('''
        touch log; n=$(head -n1 ckpt/latest/n || head -n1 ckpt/latest || echo 0); echo $n >> "$MARK.starts"
        while ((n++ < 5)); do
            echo $n; sleep .3; eval "$SAVE"; sleep .3
            if ((n == 4)) && mkdir "$MARK"; then sleep 3; exit 1; fi
        done
    ''', env: { MARK: mark, SAVE: save }, checkpoint: ["ckpt/*"], keep: ["log"], retries: 1) on engine()
    job.stdout | stdout()
    job.files | write_files("{mark}.out")
}
F
try() {
    "$OFFSHOOT" run -q p.flow mark="$W/$1" save="$2" > out || exit 99
    echo "$1: printed $(xargs < out), and started from $(xargs < $1.starts)"
    [ "$(xargs < out)/$(xargs < $1.starts)" = "1 2 3 4 5/0 4" ]
}
try control 'echo $n > new; mv new ckpt/latest' || exit 99
try trigger 'mkdir new; echo $n > new/n; rm -rf ckpt/$n; mv new ckpt/$n; sleep .2; ln -s $n l; mv -T l ckpt/latest'
