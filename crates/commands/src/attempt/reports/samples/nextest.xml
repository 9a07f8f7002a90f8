<?xml version="1.0" encoding="UTF-8"?>
<testsuites name="nextest-run" tests="4" skipped="0" failures="2" errors="0" uuid="2b2014c0-b7f5-478c-a692-ba050b627967" timestamp="2027-01-08T11:19:56.964+00:00" time="0.040">
    <testsuite name="cart" tests="4" skipped="0" errors="0" failures="2">
        <testcase name="total" classname="cart" timestamp="2027-01-08T11:19:56.965+00:00" time="0.021"/>
        <testcase name="label" classname="cart" timestamp="2027-01-08T11:19:56.965+00:00" time="0.016">
            <failure message="thread &apos;label&apos; (21304) panicked at src/lib.rs:2:22" type="test failure with exit code 101">thread &apos;label&apos; (21304) panicked at src/lib.rs:2:22:
assertion `left == right` failed
  left: &quot;a&lt;b&quot;
 right: &quot;x&quot;
note: run with `RUST_BACKTRACE=1` environment variable to display a backtrace</failure>
            <rerunFailure timestamp="2027-01-08T11:19:56.984+00:00" time="0.013" message="thread &apos;label&apos; (21317) panicked at src/lib.rs:2:22" type="test failure with exit code 101">thread &apos;label&apos; (21317) panicked at src/lib.rs:2:22:
assertion `left == right` failed
  left: &quot;a&lt;b&quot;
 right: &quot;x&quot;
note: run with `RUST_BACKTRACE=1` environment variable to display a backtrace
                <system-out>
running 1 test
test label ... FAILED

failures:

failures:
    label

test result: FAILED. 0 passed; 1 failed; 0 ignored; 0 measured; 4 filtered out; finished in 0.00s

</system-out>
                <system-err>
thread &apos;label&apos; (21317) panicked at src/lib.rs:2:22:
assertion `left == right` failed
  left: &quot;a&lt;b&quot;
 right: &quot;x&quot;
note: run with `RUST_BACKTRACE=1` environment variable to display a backtrace
</system-err>
            </rerunFailure>
            <system-out>
running 1 test
test label ... FAILED

failures:

failures:
    label

test result: FAILED. 0 passed; 1 failed; 0 ignored; 0 measured; 4 filtered out; finished in 0.00s

</system-out>
            <system-err>
thread &apos;label&apos; (21304) panicked at src/lib.rs:2:22:
assertion `left == right` failed
  left: &quot;a&lt;b&quot;
 right: &quot;x&quot;
note: run with `RUST_BACKTRACE=1` environment variable to display a backtrace
</system-err>
        </testcase>
        <testcase name="aborts" classname="cart" timestamp="2027-01-08T11:19:56.965+00:00" time="0.020">
            <failure message="process aborted with signal 6 (SIGABRT)" type="test abort">process aborted with signal 6 (SIGABRT)</failure>
            <rerunFailure timestamp="2027-01-08T11:19:56.986+00:00" time="0.012" message="process aborted with signal 6 (SIGABRT)" type="test abort">process aborted with signal 6 (SIGABRT)
                <system-out>
running 1 test
</system-out>
                <system-err></system-err>
            </rerunFailure>
            <system-out>
running 1 test
</system-out>
            <system-err></system-err>
        </testcase>
        <testcase name="flaky" classname="cart" timestamp="2027-01-08T11:19:56.992+00:00" time="0.012">
            <flakyFailure timestamp="2027-01-08T11:19:56.968+00:00" time="0.021" message="thread &apos;flaky&apos; (21309) panicked at src/lib.rs:3:22" type="test failure with exit code 101">thread &apos;flaky&apos; (21309) panicked at src/lib.rs:3:22:
assertion failed: std::fs::create_dir(&quot;seen&quot;).is_err()
note: run with `RUST_BACKTRACE=1` environment variable to display a backtrace
                <system-out>
running 1 test
test flaky ... FAILED

failures:

failures:
    flaky

test result: FAILED. 0 passed; 1 failed; 0 ignored; 0 measured; 4 filtered out; finished in 0.00s

</system-out>
                <system-err>
thread &apos;flaky&apos; (21309) panicked at src/lib.rs:3:22:
assertion failed: std::fs::create_dir(&quot;seen&quot;).is_err()
note: run with `RUST_BACKTRACE=1` environment variable to display a backtrace
</system-err>
            </flakyFailure>
        </testcase>
    </testsuite>
</testsuites>
