//! The forms in which ordinary tools print a secret, and how each is recognised.
//!
//! Tools disagree on which characters to escape, so a form is matched a character at a time, each in any spelling.

use super::exact::Exact;
use super::fragments::{FRAGMENT_BYTES, Fragments, secret_words};
use super::openings::Openings;
use super::wrapping::Wrapped;
use base64::Engine;
use base64::prelude::{BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD};
use bytes::Bytes;
use offshoot_graph::identity::{MARK_BYTES, Ticket};
use serde_json::Value;
use std::collections::BTreeSet;

/// Hiding anything shorter, such as a lone brace, would garble the log and hide nothing.
pub const PART_BYTES_MIN: usize = 4;
/// Shorter strings in a JSON secret are words like `user`.
const JSON_STRING_BYTES_MIN: usize = 8;
/// Six layers of quoting make this many of one.
const BACKSLASHES_MAX: usize = 64;
/// On average, for each byte of a form. It bounds what is held back, and what is looked at from each place.
const SPELLING_BYTES_MAX: usize = 2 * BACKSLASHES_MAX;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Form {
    text: Vec<u8>,
    /// Whether line ends may come anywhere after its start, as in base64.
    wraps: bool,
}

/// What to hide.
pub struct SecretForms {
    forms: Vec<Form>,
    /// For each byte, the forms that can start with it.
    starts: Vec<Vec<usize>>,
    /// By their first bytes too.
    wrapped: Vec<Vec<Wrapped>>,
    exact: Vec<Vec<Exact>>,
    fragments: Fragments,
    openings: Openings,
    /// Some secret is unknown, so any text may be it.
    pub(super) hides_all: bool,
}

#[derive(Default)]
pub struct Found {
    /// The length of the longest form at the start of the text, or 0.
    pub length: usize,
    /// Whether the text ends in the middle of a form.
    pub is_open: bool,
    /// Or in that of a fragment.
    pub may_be_fragment: bool,
    /// Or in what may come between two parts of a wrapped word.
    pub may_wrap: bool,
    /// That of such a word so far, once it is too long to be chance.
    pub sure_length: usize,
}

impl Found {
    pub fn is_unsettled(&self) -> bool {
        self.is_open || self.may_be_fragment || self.may_wrap
    }
}

impl SecretForms {
    pub fn new(secrets: &[Bytes]) -> Self {
        let (mut forms, has_tokens) = (BTreeSet::new(), secrets.iter().any(|secret| Ticket::is_one(secret)));
        let mut values = values(secrets);
        // A token has the run's mark in base64, and may be encoded again, as for a login.
        let in_tokens = secrets.iter().filter(|secret| has_tokens && secret.len() == MARK_BYTES);
        values.extend(in_tokens.flat_map(|mark| in_base64(mark)));
        for value in &values {
            forms.extend(lines(value).chain([&value[..]]).map(|text| Form { text: text.into(), wraps: false }));
            // Tools drop its last line end, or find one in its file that it doesn't have here.
            forms.extend(in_base64(value).chain(in_base64(value.trim_ascii())).map(|text| Form { text, wraps: true }));
        }
        let forms: Vec<_> = forms.into_iter().filter(|form| form.text.len() >= PART_BYTES_MIN).collect();
        let mut starts = vec![Vec::new(); if forms.is_empty() { 0 } else { 256 }];
        let (fragments, mut openings) = (Fragments::new(secrets), Openings::NONE);
        fragments.iter().for_each(|fragment| openings.add(fragment[0], Some(fragment[1])));
        for (index, Form { text, .. }) in forms.iter().enumerate() {
            let escapes = b"\\%&+".iter().filter(|_| !text[0].is_ascii_alphanumeric());
            // Letters and digits have only one spelling.
            let second = text[..2].iter().all(u8::is_ascii_alphanumeric).then_some(text[1]);
            for &byte in escapes.chain(&text[..1]) {
                starts[usize::from(byte)].push(index);
                openings.add(byte, second);
            }
        }
        let mut wrapped = Vec::from_iter(starts.iter().map(|_| Vec::new()));
        for word in secrets.iter().flat_map(|secret| secret_words(secret)).flat_map(Wrapped::all) {
            word.add_to(&mut openings);
            wrapped[usize::from(word.first_byte())].push(word);
        }
        let mut exact = Vec::from_iter(starts.iter().map(|_| Vec::new()));
        for form in forms.iter().flat_map(|form| Exact::in_utf16(&form.text)).chain(has_tokens.then(Exact::token)) {
            let [first, second] = form.opening();
            openings.add(first, Some(second));
            exact[usize::from(first)].push(form);
        }
        let hides_all = secrets.iter().any(|secret| secret == offshoot_graph::UNKNOWN_SECRET);
        Self { forms, starts, wrapped, exact, fragments, openings, hides_all }
    }

    pub fn is_empty(&self) -> bool {
        self.forms.is_empty() && !self.hides_all
    }

    /// How many of the first bytes can start no form.
    pub(super) fn plain_length(&self, text: &[u8]) -> usize {
        self.openings.plain_length(text)
    }

    /// `before` gives the last bytes before `text`.
    pub(super) fn find_at_start(&self, before: impl Fn() -> Vec<u8>, text: &[u8]) -> Found {
        let mut found = match self.fragments.fit(text) {
            true if text.len() >= FRAGMENT_BYTES => Found { length: FRAGMENT_BYTES, ..Found::default() },
            may_be_fragment => Found { may_be_fragment, ..Found::default() },
        };
        self.starts[usize::from(text[0])].iter().for_each(|&index| self.forms[index].find(text, &mut found));
        self.exact[usize::from(text[0])].iter().for_each(|form| form.find(text, &mut found));
        self.wrapped[usize::from(text[0])].iter().for_each(|word| word.find(&before, text, &mut found));
        found
    }
}

impl Form {
    fn find(&self, text: &[u8], found: &mut Found) {
        // How much of the form has been matched by how much of the text, in the readings that are still to be tried.
        let (mut readings, mut next) = (BTreeSet::new(), Some((0, 0)));
        while let Some((mut matched, mut at)) = next {
            let plain = self.text[matched..].iter().zip(&text[at..]);
            let plain = plain.take_while(|(wanted, seen)| wanted == seen && wanted.is_ascii_alphanumeric()).count();
            (matched, at) = (matched + plain, at + plain);
            match (self.text.get(matched), text.get(at)) {
                (None, _) => found.length = found.length.max(at),
                _ if at > (matched + 1) * SPELLING_BYTES_MAX => {}
                (_, None) => found.is_open = true,
                // Each layer of quoting adds backslashes, and only the last can open an escape.
                (Some(&wanted), _) if text[at..].starts_with(br"\\") => {
                    let run = text[at..].iter().take(BACKSLASHES_MAX + 1).take_while(|&&byte| byte == b'\\').count();
                    let passed = if wanted == b'\\' { 1 } else { run - 1 };
                    readings.extend((wanted == b'\\').then_some((matched + 1, at + 1)));
                    readings.extend((run <= BACKSLASHES_MAX).then_some((matched, at + passed)));
                }
                (_, Some(b'\r' | b'\n')) if self.wraps => {
                    readings.extend((matched >= PART_BYTES_MIN).then_some((matched, at + 1)));
                }
                // Such a line end in a quoted string.
                (_, Some(b'\\')) if self.wraps && matches!(text.get(at + 1), None | Some(b'\\' | b'r' | b'n')) => {
                    found.is_open |= matched >= PART_BYTES_MIN && at + 1 == text.len();
                    let next = text.get(at + 1).map(|&byte| at + if byte == b'\\' { 1 } else { 2 });
                    readings.extend(next.filter(|_| matched >= PART_BYTES_MIN).map(|at| (matched, at)));
                    // Or the start of an escape for the next letter.
                    if !self.text[matched].is_ascii_alphanumeric() {
                        readings.insert((matched, at + 1));
                    }
                }
                (Some(wanted), _) if wanted.is_ascii_alphanumeric() => {}
                (Some(wanted), Some(seen)) => {
                    readings.extend((wanted == seen).then_some((matched + 1, at + 1)));
                    readings.extend((*seen == b'\\').then_some((matched, at + 1)));
                    for (stands_for, spelling) in spellings(&self.text[matched..], *seen) {
                        let common = spelling.len().min(text.len() - at);
                        if spelling.as_bytes()[..common].eq_ignore_ascii_case(&text[at..at + common]) {
                            found.is_open |= common < spelling.len();
                            readings.extend((common == spelling.len()).then_some((matched + stands_for, at + common)));
                        }
                    }
                }
            }
            next = readings.pop_first();
        }
    }
}

/// The escapes that start with `opener` for the first character of `text`, each with the bytes that it stands for.
fn spellings(text: &[u8], opener: u8) -> Vec<(usize, String)> {
    let byte = text[0];
    let named = |names: &[(u8, &str)]| names.iter().filter(|it| it.0 == byte).map(|it| (1, it.1.into())).collect();
    let letter = || text[..text.len().min(4)].utf8_chunks().next().and_then(|chunk| chunk.valid().chars().next());
    match opener {
        b'%' => vec![(1, format!("%{byte:02x}")), (1, format!("%25{byte:02x}"))],
        b'+' => named(&[(b' ', "+")]),
        b'\'' => named(&[(b'\'', r"'\''"), (b'\'', r"'\\''"), (b'\'', r#"'"'"'"#), (b'\'', "''")]),
        b'"' => named(&[(b'"', "\"\"")]),
        b'&' => {
            let mut all: Vec<_> =
                named(&[(b'&', "&amp;"), (b'<', "&lt;"), (b'>', "&gt;"), (b'"', "&quot;"), (b'\'', "&apos;")]);
            let numbers = [(1, byte.into())].into_iter().chain(letter().map(|it| (it.len_utf8(), u32::from(it))));
            for ((length, number), digits) in numbers.flat_map(|number| (1..=4).map(move |digits| (number, digits))) {
                all.extend([(length, format!("&#{number:0digits$};")), (length, format!("&#x{number:0digits$x};"))]);
            }
            // A report escapes again the markup that a test has printed.
            all.extend(all.clone().into_iter().map(|(length, entity)| (length, entity.replacen('&', "&amp;", 1))));
            all
        }
        b'\\' => {
            let mut all: Vec<_> = named(&[(b'\n', r"\n"), (b'\r', r"\r"), (b'\t', r"\t"), (8, r"\b"), (12, r"\f")]);
            all.extend([(1, format!(r"\x{byte:02x}")), (1, format!(r"\{byte:03o}"))]);
            if let Some(letter) = letter() {
                let units = Vec::from_iter(letter.encode_utf16(&mut [0; 2]).iter().map(|it| format!(r"\u{it:04x}")));
                all.push((letter.len_utf8(), units.concat()));
                // A second layer of quoting puts a backslash between the halves of a pair.
                all.extend((units.len() > 1).then(|| (letter.len_utf8(), units.join(r"\"))));
            }
            all
        }
        _ => Vec::new(),
    }
}

/// Each secret, and the strings of those that are JSON.
fn values(secrets: &[Bytes]) -> Vec<Vec<u8>> {
    let mut values = Vec::from_iter(secrets.iter().map(|secret| secret.to_vec()));
    for json in secrets.iter().filter_map(|secret| serde_json::from_slice(secret).ok()) {
        add_strings(json, &mut values);
    }
    values
}

/// Each counts by itself, since tools indent lines and change their ends.
fn lines(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    value.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii)
}

fn add_strings(json: Value, strings: &mut Vec<Vec<u8>>) {
    match json {
        Value::String(text) if text.len() >= JSON_STRING_BYTES_MIN => strings.push(text.into()),
        Value::Array(items) => items.into_iter().for_each(|item| add_strings(item, strings)),
        Value::Object(fields) => fields.into_values().for_each(|item| add_strings(item, strings)),
        _ => {}
    }
}

/// The letters that depend on `value` alone, wherever it stands in what was encoded, as in `user:password`.
pub(super) fn in_base64(value: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..3).flat_map(move |before: usize| {
        let placed = [&[0; 2][..before], value].concat();
        let own = (before * 8).div_ceil(6)..placed.len() * 8 / 6;
        [BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD].into_iter().flat_map(move |alphabet| {
            let letters = alphabet.encode(&placed).as_bytes().get(own.clone()).unwrap_or_default().to_vec();
            // A line may end among the first letters, where waiting for the rest would hold up too many lines.
            let later = letters.get(PART_BYTES_MIN - 1..).filter(|later| later.len() >= 2 * PART_BYTES_MIN);
            later.map(<[u8]>::to_vec).into_iter().chain([letters])
        })
    })
}

#[test]
fn nothing_starts_in_text_that_is_passed_over() {
    const LETTERS: &[u8] = b"ab2\\%&+' \n";
    let mut random = fastrand::Rng::with_seed(1);
    let mut text = |length| Vec::from_iter((0..length).map(|_| *random.choice(LETTERS).unwrap()));
    let mut passed_over = 0;
    for length in (PART_BYTES_MIN..12).cycle().take(200) {
        let secret = text(length);
        let log = [text(300), BASE64_STANDARD_NO_PAD.encode(&secret).into(), secret.clone(), text(3)].concat();
        let forms = SecretForms::new(&[secret.into()]);
        for rest in (0..log.len()).map(|at| &log[at..]).filter(|rest| forms.plain_length(rest) > 0) {
            for start in [rest, &rest[..2]] {
                let found = forms.find_at_start(Vec::new, start);
                assert_eq!((found.length, found.is_unsettled()), (0, false), "{start:?}");
            }
            passed_over += 1;
        }
    }
    assert!(passed_over > 10_000);
}
