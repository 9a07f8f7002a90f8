# Runs jobs side by side. Each has a log, which is printed whole when it ends.

logs=$PWD/target/ci-logs
rm -rf "$logs"
mkdir -p "$logs"
job_names=()

# Usage: job NAME "EARLIER_JOB ..." COMMAND [ARGUMENT ...]
# The command starts once those jobs have passed. If one of them fails, so does this. A `~JOB` need only have ended.
job() {
    local name=$1 earlier=$2
    shift 2
    job_names+=("$name")
    (
        set +e
        (
            set -e
            for other in $earlier; do await "$other"; done
            echo "Started at $SECONDS s."
            "$@"
        ) >"$logs/$name.log" 2>&1 </dev/null
        # Inside a condition, the job would have ignored `set -e`.
        [ $? = 0 ] && verdict=passed || verdict=failed
        flock "$logs" cat <(printf '\n== %s %s at %d s\n' "$name" $verdict $SECONDS) "$logs/$name.log"
        touch "$logs/$name.$verdict"
    ) &
}

await() {
    local name=${1#'~'}
    until [ -e "$logs/$name.passed" ] || [[ $1 != "$name" && -e $logs/$name.failed ]]; do
        [ ! -e "$logs/$1.failed" ] || { echo "Not started, since $1 failed."; return 1; }
        sleep 0.5
    done
}

# Usage: await_line JOB TEXT
# Waits until the job has printed that, or has ended.
await_line() {
    until grep -qsF "$2" "$logs/$1.log" || [[ -e $logs/$1.passed || -e $logs/$1.failed ]]; do sleep 0.5; done
}

# Waits for every job, and fails unless each has passed.
finish_jobs() {
    local name failed=()
    wait
    for name in "${job_names[@]}"; do
        [ -e "$logs/$name.passed" ] || failed+=("$name")
    done
    # A reader may be shown only the end of the output.
    for name in "${failed[@]}"; do
        grep -q '^Not started' "$logs/$name.log" || { printf '\n-- The end of %s\n' "$name"; tail -n 30 "$logs/$name.log"; }
    done
    [ ${#failed[@]} = 0 ] || { printf '\n== Failed: %s. The logs are in %s.\n' "${failed[*]}" "$logs"; return 1; }
    printf '\n== Passed in %d s\n' $SECONDS
}
