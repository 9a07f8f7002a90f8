<?xml version="1.0" encoding="utf-8"?><testsuites name="pytest tests"><testsuite name="pytest" errors="1" failures="1" skipped="2" tests="5" time="0.090" timestamp="2027-01-08T11:12:19.653636+00:00" hostname="vm"><testcase classname="test_cart" name="test_total" time="0.000" /><testcase classname="test_cart" name="test_label[a&lt;b &amp; \xe9]" time="0.001"><failure message="AssertionError: assert 'a&lt;b &amp; é' == 'x'&#10;  &#10;  - x&#10;  + a&lt;b &amp; é">text = 'a&lt;b &amp; é'

    @pytest.mark.parametrize("text", ["a&lt;b &amp; é"])
&gt;   def test_label(text): assert text == "x"
                          ^^^^^^^^^^^^^^^^^^
E   AssertionError: assert 'a&lt;b &amp; é' == 'x'
E     
E     - x
E     + a&lt;b &amp; é

test_cart.py:4: AssertionError</failure></testcase><testcase classname="test_cart" name="test_saved" time="0.000"><error message="failed on setup with &quot;RuntimeError: no database&quot;">@pytest.fixture
&gt;   def db(): raise RuntimeError("no database")
              ^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^
E   RuntimeError: no database

test_cart.py:6: RuntimeError</error></testcase><testcase classname="test_cart" name="test_later" time="0.000"><skipped type="pytest.skip" message="later">test_cart.py:8: later</skipped></testcase><testcase classname="test_cart" name="test_known" time="0.000"><skipped type="pytest.xfail" message="" /></testcase></testsuite></testsuites>