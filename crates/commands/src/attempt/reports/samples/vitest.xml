<?xml version="1.0" encoding="UTF-8" ?>
<testsuites name="vitest tests" tests="4" failures="2" errors="0" time="0.634">
    <testsuite name="broken.test.js" timestamp="2027-01-08T11:12:19.895Z" hostname="vm" tests="1" failures="1" errors="0" skipped="0" time="0">
        <testcase classname="broken.test.js" name="broken.test.js" time="0">
            <failure message="no database" type="Error">
Error: no database
 ❯ broken.test.js:1:7
            </failure>
        </testcase>
    </testsuite>
    <testsuite name="cart.test.js" timestamp="2027-01-08T11:12:19.903Z" hostname="vm" tests="3" failures="1" errors="0" skipped="1" time="0.011497827">
        <testcase classname="cart.test.js" name="cart &gt; total" time="0.001348159">
        </testcase>
        <testcase classname="cart.test.js" name="cart &gt; label &lt;b&gt;" time="0.005747874">
            <failure message="expected &apos;a&apos; to be &apos;x&apos; // Object.is equality" type="AssertionError">
AssertionError: expected &apos;a&apos; to be &apos;x&apos; // Object.is equality

Expected: &quot;x&quot;
Received: &quot;a&quot;

 ❯ cart.test.js:4:46
            </failure>
            <failure message="expected 1 to be 2 // Object.is equality" type="AssertionError">
AssertionError: expected 1 to be 2 // Object.is equality

- Expected
+ Received

- 2
+ 1

 ❯ cart.test.js:4:72
            </failure>
        </testcase>
        <testcase classname="cart.test.js" name="cart &gt; later" time="0">
            <skipped/>
        </testcase>
    </testsuite>
</testsuites>
