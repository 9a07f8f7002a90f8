<?xml version="1.0" encoding="UTF-8"?>
<testsuite name="(empty)"
	tests="6"
	failures="2"
	disabled="1"
	skipped="2"
	hostname=""
	time="1"
	timestamp="2027-01-08T11:12:13"
	>
	<testcase name="total" classname="total" time="0.00297327" status="run">
		<system-out></system-out>
	</testcase>
	<testcase name="label" classname="label" time="0.0031508" status="fail">
		<failure message=""/>
		<system-out>[NON-XML-CHAR-0x1B][31ma&lt;b [NON-UTF-8-BYTE-0xFF]
</system-out>
	</testcase>
	<testcase name="slow" classname="slow" time="1.00879" status="fail">
		<failure message=""/>
		<system-out></system-out>
	</testcase>
	<testcase name="later" classname="later" time="0" status="disabled">
		<system-out>Disabled</system-out>
	</testcase>
	<testcase name="skips" classname="skips" time="0.00245298" status="notrun">
		<skipped message="SKIP_RETURN_CODE=77"/>
		<system-out></system-out>
	</testcase>
	<testcase name="missing" classname="missing" time="0" status="notrun">
		<skipped message="Unable to find executable"/>
		<system-out>Unable to find executable: ./nowhere</system-out>
	</testcase>
</testsuite>
