//! Counts the tests in JUnit XML, in bounded memory.
//!
//! The totals that a file states are ignored, since tools differ in what they count. A test's output can be of any
//! length, and the XML reader would hold it whole. So text is passed over here, and the reader gets one tag at a time.

use super::counting::Count;
use offshoot_graph::{FailedTest, Tests};
use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};
use std::io::{self, BufRead, Read};

const TAG_BYTES_MAX: u64 = 256 << 10;
/// Of a test's name, and of its message.
const TEXT_BYTES_MAX: usize = 300;

#[derive(Default)]
struct Case {
    name: String,
    /// With its message.
    failure: Option<String>,
    is_skipped: bool,
    /// CTest says this of a test that it skipped on request, and of one that it fails as "Not Run".
    was_not_run: bool,
}

/// The tests before an error have been added.
pub fn add_tests(input: impl BufRead, tests: &mut Tests) -> io::Result<()> {
    let mut count = Count::new(tests);
    let read = count_tests(input, &mut count);
    count.end_suite();
    read
}

fn count_tests(mut input: impl BufRead, tests: &mut Count) -> io::Result<()> {
    let (mut markup, mut case, mut open_suites, mut has_suite) = (Vec::new(), Case::default(), 0_u64, false);
    let mut suite = String::new();
    while skip_text(&mut input)? {
        markup.clear();
        let mut reader = Reader::from_reader((&mut input).take(TAG_BYTES_MAX));
        reader.config_mut().allow_unmatched_ends = true;
        let (tag, opens, closes) = match reader.read_event_into(&mut markup) {
            Ok(Event::Start(tag)) => (tag, true, false),
            Ok(Event::Empty(tag)) => (tag, true, true),
            Ok(Event::End(tag)) => (BytesStart::new(tag.name().as_ref().to_owned()), false, true),
            Ok(_) => continue,
            Err(error) if reader.get_ref().limit() > 0 => return Err(io::Error::other(error)),
            Err(_) => {
                let start = markup.strip_prefix(b"<").unwrap_or(&markup);
                if start.starts_with(b"![CDATA[") {
                    skip_character_data(start[start.len() - 2..].chain(&mut input))?;
                } else if start.starts_with(b"failure") || start.starts_with(b"error") {
                    case.failure.get_or_insert_default();
                }
                continue;
            }
        };
        match tag.name().as_ref() {
            "testsuite" | "testsuites" => {
                std::mem::take(&mut case).add_if_of_suite(&suite, tests);
                tests.end_suite();
                if opens {
                    suite = attribute(&tag, "name");
                }
                (has_suite, open_suites) = (true, (open_suites + u64::from(opens)).saturating_sub(closes.into()));
            }
            "testcase" => {
                if opens {
                    std::mem::replace(&mut case, Case::new(&tag)).add_if_of_suite(&suite, tests);
                }
                if closes {
                    std::mem::take(&mut case).add_to(tests);
                }
            }
            "skipped" if opens && (!case.was_not_run || attribute(&tag, "message").starts_with("SKIP_")) => {
                case.is_skipped = true;
            }
            "failure" | "error" | "skipped" if opens => _ = case.failure.get_or_insert(attribute(&tag, "message")),
            _ => {}
        }
    }
    match (has_suite, open_suites) {
        (true, 0) => Ok(()),
        (true, _) => Err(io::Error::other("it is cut off")),
        (false, _) => Err(io::Error::other("it isn't JUnit XML in UTF-8")),
    }
}

/// Gives whether a tag follows.
fn skip_text(input: &mut impl BufRead) -> io::Result<bool> {
    loop {
        let text = input.fill_buf()?;
        let (tag, length) = (text.iter().position(|&byte| byte == b'<'), text.len());
        input.consume(tag.unwrap_or(length));
        if tag.is_some() || length == 0 {
            return Ok(tag.is_some());
        }
    }
}

fn skip_character_data(input: impl BufRead) -> io::Result<()> {
    let mut last = [0; 3];
    for byte in input.bytes() {
        last = [last[1], last[2], byte?];
        if last == *b"]]>" {
            break;
        }
    }
    Ok(())
}

/// Its first line, fit for a terminal.
fn attribute(tag: &BytesStart, name: &str) -> String {
    let escaped = tag.try_get_attribute(name).ok().flatten().map(|found| found.value).unwrap_or_default();
    let text = quick_xml::escape::unescape(&escaped).unwrap_or((*escaped).into());
    shortened(&text.trim().lines().next().unwrap_or_default().replace(char::is_control, " "))
}

fn shortened(text: &str) -> String {
    text[..text.floor_char_boundary(TEXT_BYTES_MAX)].into()
}

impl Case {
    fn new(tag: &BytesStart) -> Self {
        let [class, name, status] = ["classname", "name", "status"].map(|name| attribute(tag, name));
        let name = if class.is_empty() || class == name { name } else { shortened(&format!("{class}::{name}")) };
        Self { name, failure: None, is_skipped: status == "disabled", was_not_run: status == "notrun" }
    }

    /// An error outside any test counts as a failed test with its suite's name.
    fn add_if_of_suite(self, suite: &str, tests: &mut Count) {
        if self.failure.is_some() {
            Self { name: suite.into(), ..self }.add_to(tests);
        }
    }

    fn add_to(self, tests: &mut Count) {
        match self.failure {
            Some(message) => tests.fail(FailedTest { name: self.name, message }),
            None if self.is_skipped || self.was_not_run => tests.skip(),
            None => tests.pass(&self.name),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(xml: &str) -> (Tests, bool) {
        let mut tests = Tests::default();
        let is_whole = add_tests(io::BufReader::with_capacity(7, xml.as_bytes()), &mut tests).is_ok();
        (tests, is_whole)
    }

    /// Each letter is a try at the test of that name, and a capital one fails.
    fn suite(tries: &str) -> String {
        let case = |it: char| {
            let failure = if it.is_uppercase() { "<failure/>" } else { "" };
            format!("<testcase name='{}'>{failure}</testcase>", it.to_lowercase())
        };
        format!("<testsuite>{}</testsuite>", String::from_iter(tries.chars().map(case)))
    }

    #[test]
    fn a_failure_is_a_retry_only_if_its_name_passes_later_in_its_suite() {
        let counts = |xml: String| {
            let tests = read(&xml).0;
            (tests.passed, tests.failed, String::from_iter(tests.retried.into_iter().map(|test| test.name)))
        };
        assert_eq!(counts(suite("ABcAaB")), (2, 2, "a".into()));
        assert_eq!(counts(suite("aA")), (1, 1, String::new()));
        assert_eq!(counts(suite("A") + &suite("a")), (1, 1, String::new()));
        assert!(read(&suite("Aa")).0.failures_in_words().unwrap().contains("`a`"));
    }

    #[test]
    fn the_roster_tells_which_tests_ran_and_nothing_else() {
        let roster = |tries| read(&suite(tries)).0.roster.unwrap();
        assert_eq!(["ba", "Ab", "AbA", "Aba"].map(roster), [roster("ab"); 4]);
        assert!(["ac", "a", "abc", "abb"].into_iter().all(|other| roster(other) != roster("ab")));
    }

    #[test]
    fn an_error_of_a_whole_suite_counts() {
        let tests = read("<testsuite name='cart'><error message='no database'/></testsuite>").0;
        assert_eq!(tests.failures, [FailedTest { name: "cart".into(), message: "no database".into() }]);
    }

    /// Each sample is what that tool wrote for a small suite.
    #[test]
    fn real_reports_agree_with_what_their_tools_printed() {
        let samples = [
            (
                include_str!("samples/pytest.xml"),
                2,
                r"2 of 3 tests failed: `test_cart::test_label[a<b & \xe9]`, `test_cart::test_saved`",
            ),
            (include_str!("samples/nextest.xml"), 0, "2 of 4 tests failed: `cart::aborts`, `cart::label`"),
            (include_str!("samples/ctest.xml"), 2, "3 of 4 tests failed: `label`, `missing`, `slow`"),
            (
                include_str!("samples/vitest.xml"),
                1,
                "2 of 3 tests failed: `broken.test.js`, `cart.test.js::cart > label <b>`",
            ),
        ];
        for (xml, skipped, words) in samples {
            let (mut tests, is_whole) = read(xml);
            assert_eq!(read(&format!("\u{feff}{}", xml.replace('\n', "\r\n"))).0, tests);
            tests.failures.sort_by_key(|test| test.name.clone());
            assert_eq!((is_whole, tests.skipped, tests.failures_in_words().as_deref()), (true, skipped, Some(words)));
            assert!((0..xml.trim_end().len()).all(|end| !read(&xml[..xml.floor_char_boundary(end)]).1));
        }
    }

    #[test]
    fn long_output_hides_no_test_and_makes_up_none() {
        for length in (0..16).map(|less| TAG_BYTES_MAX as usize - less).chain([0, 1 << 19]) {
            let long = "x".repeat(length);
            let (tests, is_whole) = read(&format!(
                r#"<testsuite><testcase name="a"><system-out><![CDATA[{long}]]><![CDATA[{long}<failure/>]]>{long}</system-out></testcase>
                <testcase name="b"><failure message="{long}"/></testcase></testsuite>"#
            ));
            assert_eq!((is_whole, tests.failures_in_words().as_deref()), (true, Some("1 of 2 tests failed: `b`")));
        }
    }
}
