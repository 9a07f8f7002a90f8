set -e
(python3 -m venv venv && venv/bin/pip -q install ray==2.61.0 distributed==2027.1.0 numpy boto3) >/dev/null 2>&1 &
micromamba create --quiet --yes --prefix $PWD/servers --channel conda-forge seaweedfs >/dev/null 2>&1 &
CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build -q --release -p offshoot 2>/dev/null
cc -O2 -fopenmp ../shared/trials/speed/proto/sink.c -o sink || true
wait
