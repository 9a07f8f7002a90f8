# What .ci/run and .ci/full share. They declare jobs, and .ci/pool runs those.

. checks/helpers/releases.sh
debug=$PWD/target/debug/offshoot
optimized=$PWD/target/release/offshoot
export PATH=$PATH:$PWD/target/ci-tools/servers/bin CARGO_INCREMENTAL=0

# Usage: job NAME [OPTION ...] -- COMMAND [ARGUMENT ...]
# The options are the fields of `Job`, in .ci/pool/jobs.py.
job() { declared+=("${*@Q}"); }

# Usage: compile NAME "NEEDED_JOB ..." COMMAND [ARGUMENT ...]
# With every core busy, a fork on a virtual machine can take 50 ms, and engines lose their leases. So tests wait for these.
compile() { job "$1" --phase compile --needs $2 -- "${@:3}"; }

# Usage: check NAME SLOTS "NEEDED_JOB ..." COMMAND [ARGUMENT ...]
check() { job "$1" --phase test --slots "$2" --needs tools $3 -- .ci/own-processes .ci/weigh "$2" "${@:4}"; }

run_jobs() { exec python3 -B .ci/pool "$@" < <(printf '%s\n' "${declared[@]}"); }
