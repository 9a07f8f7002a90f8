#!/bin/bash
# A bucket's policy closes an object by its own name, and not by its folder. No copy that a run keeps of it may be open.
. "$(dirname "$0")/../lib.sh"
export MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret MINIO_UPDATE=off MINIO_BROWSER=off
export no_proxy=127.0.0.1 AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9000
bg minio server data --address 127.0.0.1:9000 --certs-dir certs > minio.log 2>&1; until_ 's3 PUT test -f'
s3 PUT 'test?policy=' -f -d '{"Version": "2012-10-17", "Statement": [
    {"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::test"},
    {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::test/site/*"},
    {"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::test/site/private/pay"}]}' || exit 99
mkdir -p in/private; echo welcome > in/index.html
cat > p.flow <<'END'
treatment main(test: String) {
    let site = read_files("**") | write_files("s3://test/site")
    let name = exec([test], after: [site]) | text()
    if name != "" { read(name) | stdout() }
}
END
try() {  # The smoke test's program
    echo "salaries-$1" > in/private/pay; (cd in; "$OFFSHOOT" run -q ../p.flow test=$1 --state ../state-$1 2> ../log); rc=$? open=
    for key in $(curl -s "$AWS_ENDPOINT_URL/test?list-type=2" | grep -o '<Key>[^<]*' | cut -c6-); do
        curl -fs "$AWS_ENDPOINT_URL/test/$key" | grep -q salaries && open+="$key "
    done
}
try true; [ "$rc $open$(curl -s $AWS_ENDPOINT_URL/test/site/index.html)" = "0 welcome" ] || { echo "control, which replaces nothing: exit $rc, $open"; exit 99; }
try false; [ $rc = 1 ] || { echo "the smoke test should fail; exit $rc"; exit 99; }
exec 2> end.log
echo "expected that a reader without keys gets nothing of site/private/pay; got its content from: ${open:-nowhere}"
[ -z "$open" ] || exit 1
grep -rq salaries-true state-false/data || { echo "the run's state has no copy"; exit 1; }
