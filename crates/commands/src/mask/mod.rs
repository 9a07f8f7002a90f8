//! Hides secrets in what a command prints, however that is cut into pieces.

mod archive;
mod exact;
mod forms;
mod fragments;
mod merged;
mod openings;
mod wrapping;

pub use archive::ArchiveMask;
pub use forms::SecretForms;
pub use merged::MergedMask;

use bytes::Bytes;
use forms::PART_BYTES_MIN;
use std::sync::Arc;
use wrapping::LOOK_BACK_BYTES;

const MASK: &[u8] = b"***";

/// What comes after the text so far.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    More,
    Pause,
    Cut,
    End,
}

/// For one stream.
pub struct Mask {
    forms: Arc<SecretForms>,
    /// The last bytes, from the first that may yet turn out to start a secret.
    open: Vec<u8>,
    /// A few of the bytes before them.
    earlier: Vec<u8>,
    /// How many of `open` have been given out already, and how many are known to be secret.
    given: usize,
    secret: usize,
    /// Whether the last byte given out was hidden.
    hiding: bool,
    keeps_length: bool,
    is_for_file: bool,
    has_hidden: bool,
}

impl Mask {
    pub fn new(forms: Arc<SecretForms>) -> Self {
        let (open, earlier) = Default::default();
        Self {
            forms,
            open,
            earlier,
            given: 0,
            secret: 0,
            hiding: false,
            keeps_length: false,
            is_for_file: false,
            has_hidden: false,
        }
    }

    /// Gives a `*` for each hidden byte, as an archive needs.
    fn keeping_length(forms: Arc<SecretForms>) -> Self {
        Self { keeps_length: true, ..Self::new(forms) }
    }

    /// Keeps the length of a file that a zero byte shows to be no text, so that its parts stay where it says they are.
    pub fn for_file(forms: Arc<SecretForms>) -> Self {
        Self { is_for_file: true, ..Self::new(forms) }
    }

    /// What its owner should be told of such a file.
    pub fn warning(&self) -> Option<&'static str> {
        (self.keeps_length && self.has_hidden).then_some("a secret in it is overwritten with `*`")
    }

    /// Gives what can be shown so far.
    pub fn pass(&mut self, data: Bytes) -> Bytes {
        if self.forms.is_empty() {
            return data;
        }
        self.keeps_length = self.keeps_length || self.is_for_file && data.contains(&0);
        if self.forms.hides_all && !data.is_empty() {
            return self.withhold(data.len());
        }
        self.open.extend_from_slice(&data);
        self.give(Next::More)
    }

    fn withhold(&mut self, bytes: usize) -> Bytes {
        self.has_hidden = true;
        match std::mem::replace(&mut self.hiding, true) {
            _ if self.keeps_length => vec![MASK[0]; bytes].into(),
            false => MASK.into(),
            true => Bytes::new(),
        }
    }

    /// Gives the rest. The start of a secret is hidden too, as the command may have been killed while printing it. If
    /// the secret does go on, so does the hiding.
    pub fn flush(&mut self) -> Bytes {
        self.give(Next::Cut)
    }

    /// Gives the rest of a text that wasn't cut short, and so may end like the start of a secret.
    pub fn finish(&mut self) -> Bytes {
        self.give(Next::End)
    }

    /// Gives what waits only for a next line, which a tool that wraps would have printed by now. If a secret does go on
    /// there, its rest is hidden.
    pub fn pause(&mut self) -> Bytes {
        self.give(Next::Pause)
    }

    /// Whether what comes next could complete a secret.
    pub fn is_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// Whether `data` has more of a secret that has begun.
    fn goes_on_with(&self, data: &[u8]) -> bool {
        self.is_open() && {
            let text = [&self.open, data].concat();
            (0..self.open.len()).any(|at| {
                let found = self.forms.find_at_start(|| self.before(at), &text[at..]);
                found.is_unsettled() || at + found.length > self.open.len()
            })
        }
    }

    /// The last bytes before a place in `open`.
    fn before(&self, at: usize) -> Vec<u8> {
        let earlier = &self.earlier[self.earlier.len().saturating_sub(LOOK_BACK_BYTES.saturating_sub(at))..];
        [earlier, &self.open[at.saturating_sub(LOOK_BACK_BYTES)..at]].concat()
    }

    fn give(&mut self, next: Next) -> Bytes {
        let (mut shown, mut secret_end, mut first_open) = (Vec::new(), self.secret, None);
        let mut at = 0;
        while at < self.open.len() {
            let plain = if at >= self.given.max(secret_end) { self.forms.plain_length(&self.open[at..]) } else { 0 };
            if plain > 0 {
                shown.extend_from_slice(&self.open[at..at + plain]);
                at += plain;
                (self.given, self.hiding) = (at, false);
                continue;
            }
            let found = self.forms.find_at_start(|| self.before(at), &self.open[at..]);
            if found.is_unsettled() {
                first_open.get_or_insert((at, secret_end.saturating_sub(at)));
                let is_mid_line = || {
                    (found.is_open || found.may_be_fragment) && !self.open[at..].iter().any(|it| b"\r\n".contains(it))
                };
                if next == Next::More || next == Next::Pause && is_mid_line() {
                    break;
                }
                // A command that succeeds may have cut a secret itself.
                let start_bytes_min = if next == Next::Cut { PART_BYTES_MIN } else { fragments::TOKEN_BYTES_MIN };
                let is_start = found.is_open && self.open.len() - at >= start_bytes_min;
                secret_end = if is_start { self.open.len() } else { secret_end.max(at + found.sure_length) };
            }
            secret_end = secret_end.max(at + found.length);
            if at >= self.given {
                self.given = at + 1;
                self.has_hidden |= at < secret_end;
                match (at < secret_end, std::mem::replace(&mut self.hiding, at < secret_end)) {
                    (false, _) => shown.push(self.open[at]),
                    (true, _) if self.keeps_length => shown.push(MASK[0]),
                    (true, false) => shown.extend(MASK),
                    (true, true) => {}
                }
            }
            at += 1;
        }
        let (settled, secret) = first_open.unwrap_or((self.open.len(), 0));
        self.earlier = self.before(settled);
        (self.open, self.given, self.secret) = (self.open[settled..].to_vec(), self.given - settled, secret);
        shown.into()
    }
}

/// Hides secrets in a whole text.
pub fn masked(text: Bytes, forms: &Arc<SecretForms>) -> Vec<u8> {
    let mut mask = Mask::new(forms.clone());
    [mask.pass(text), mask.flush()].concat()
}

/// The same for a name. It wasn't cut short, so it may end like the start of a secret.
pub fn masked_name(name: &str, forms: &Arc<SecretForms>) -> String {
    let mut mask = Mask::new(forms.clone());
    String::from_utf8_lossy(&[mask.pass(name.to_owned().into()), mask.finish()].concat()).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE, Engine};

    #[test]
    fn a_surrogate_pair_is_hidden_in_json_that_is_quoted_again() {
        assert_eq!(shown(&["pass😀word"], r"(pass\ud83d\ude00word, pass\\ud83d\\ude00word)"), "(***, ***)");
    }

    /// Asserts that the result is the same however the text is cut.
    fn shown(secrets: &[&'static str], text: &str) -> String {
        let forms = Arc::new(SecretForms::new(&secrets.iter().map(|&secret| secret.into()).collect::<Vec<_>>()));
        let whole = masked(text.to_owned().into(), &forms);
        for size in 1..text.len() {
            let mut mask = Mask::new(forms.clone());
            let mut cut: Vec<u8> = text.as_bytes().chunks(size).flat_map(|it| mask.pass(it.to_vec().into())).collect();
            cut.extend(mask.flush());
            assert_eq!(cut, whole, "{text} in pieces of {size}");
        }
        String::from_utf8(whole).unwrap()
    }

    #[test]
    fn secrets_are_hidden_whole_by_line_overlapping_or_cut_short() {
        let secrets = ["abab-c", "-cdef", "{\n  first line\r\nsecond\n}\n"];
        for (text, expected) in [
            ("x ababab-c y", "x ab*** y"),
            ("abab-cdef abab- aba", "*** abab- aba"),
            ("<{\n  first line\r\nsecond\n}\n>", "<***>"),
            ("> first line\n> second\n> }", "> ***\n> ***\n> }"),
            ("killed at abab", "killed at ***"),
        ] {
            assert_eq!(shown(&secrets, text), expected);
        }
    }

    #[test]
    fn a_secret_is_hidden_however_it_is_escaped() {
        for text in [
            r#"$it'\''s "a/é\😀"#,
            r#"$it'"'"'s "a/é\😀"#,
            r#"\$it\'s\ \"a/\303\251\\😀"#,
            r#"$it's \"a\/\u00e9\\\ud83d\ude00"#,
            r#"$it\u0027s \\\"a/é\\\\😀"#,
            r#"$it\'s "a/\xc3\xa9\\\xf0\x9f\x98\x80"#,
            "%24it%27s%20%22a%2F%C3%A9%5C%F0%9F%98%80",
            "%24it's+%22a/%c3%a9%5c%f0%9f%98%80",
            r"$it&#39;s &quot;a/é\😀",
            r"$it&amp;#39;s &amp;quot;a/é\😀",
            r"$it&apos;s &#034;a/&#233;\&#x1F600;",
        ] {
            assert_eq!(shown(&[r#"$it's "a/é\😀"#], &format!("<{text}>")), "<***>", "{text}");
        }
    }

    #[test]
    fn the_strings_of_a_json_secret_are_hidden_on_their_own() {
        let secret = "{\n \"kind\": \"user\",\n \"keys\": [\"line one\\nline two\"]\n}";
        assert_eq!(
            shown(&[secret], r#"{"kind":"user","keys":["line one\nline two"]}"#),
            r#"{"kind":"user","keys":["***"]}"#
        );
        assert_eq!(shown(&[secret], "> line one\n> line two\n"), "> ***\n> ***\n");
    }

    #[test]
    fn a_secret_is_hidden_in_base64_at_any_place_and_across_lines() {
        const SECRET: &str = "correct?>horse~~battery???staple";
        for (before, alphabet) in (0..12).flat_map(|before| [(before, BASE64_STANDARD), (before, BASE64_URL_SAFE)]) {
            let encoded = alphabet.encode(format!("{}{SECRET}\n", "x".repeat(before)));
            let lines: Vec<_> = encoded.as_bytes().chunks(16).map(|line| str::from_utf8(line).unwrap()).collect();
            let shown = shown(&[SECRET], &(lines.join("\n") + "\n")).replace('\n', "");
            let (start, end) = shown.split_once("***").unwrap();
            assert!(start.len() <= before * 4 / 3 + 4 && end.len() <= 5, "{shown}");
        }
    }

    #[test]
    fn a_key_is_hidden_in_base64_without_its_last_line_end_and_in_a_quoted_string() {
        const KEY: &str = "-----BEGIN KEY-----\nsome lines of\nkey material\n-----END KEY-----\n";
        let encoded = BASE64_STANDARD.encode(KEY.trim_end());
        let lines: Vec<_> = encoded.as_bytes().chunks(16).map(|line| str::from_utf8(line).unwrap()).collect();
        for line_end in ["", r"\n", r"\r\n", r"\\n"] {
            let shown = shown(&[KEY], &format!("<{}>", lines.join(line_end)));
            assert!(shown.starts_with("<***") && shown.len() <= 8 + line_end.len(), "{shown}");
        }
    }

    #[test]
    fn the_parts_of_a_secret_that_other_text_splits_are_hidden() {
        let secrets = ["k9Xw2-Lp7Qz!r4Tm8Vb", "https://host/in?sig=Zq81mWx0Pd73LkRt5"];
        assert_eq!(shown(&secrets, "<k9Xw2-Lp7 [50%]\nQz!r4Tm8Vb> k9X"), "<*** [50%]\n***> k9X");
        assert_eq!(shown(&secrets, "https://host/a Zq81mWx0[50%]Pd73LkRt5 Wx0P"), "https://host/a ***[50%]*** Wx0P");
    }

    #[test]
    fn a_short_secret_is_hidden_across_line_ends_indentation_and_colours() {
        const SECRET: &str = "q7Zr0wXk3";
        for (start, rest) in (1..SECRET.len()).map(|cut| SECRET.split_at(cut)) {
            assert_eq!(shown(&[SECRET], &format!("<{start}\x1b[01;31m\x1b[K{rest}>")), "<***>");
            for gap in ["\n", "\r\n\t  ", "\x1b[0m\n \x1b[1m"] {
                let lead = if start.len() < PART_BYTES_MIN { format!("{start}{gap}") } else { String::new() };
                assert_eq!(shown(&[SECRET], &format!("<{start}{gap}{rest}>")), format!("<{lead}***>"));
            }
        }
        assert_eq!(shown(&[SECRET, "open sesame"], "q7\nZr0\nwXk\n3 open\nsesame."), "q7\n*** ***.");
        assert_eq!(shown(&[SECRET], "x\nr0wXk3 q7Zr\nother q7Zr\n"), "x\nr0wXk3 q7Zr\nother q7Zr\n");
        let mut mask = Mask::new(Arc::new(SecretForms::new(&[SECRET.into()])));
        assert_eq!(mask.pass("a line that ends in q\n".into()), "a line that ends in q\n");
    }

    #[test]
    fn a_secret_is_hidden_across_margins_even_if_they_look_like_it() {
        const SECRET: &str = r"q7Zr0|wX\k 3";
        for (start, rest) in (1..SECRET.len()).map(|cut| SECRET.split_at(cut)) {
            for gap in ["\n| ", " \n", "\\\n", " │\r\n│ ", "'\n '", "\x1b(B\x1b[m", "\x1b[m\x0f"] {
                let shown = shown(&[SECRET], &format!("<{start}{gap}{rest}>"));
                let lead =
                    if start.len() < PART_BYTES_MIN && gap.contains('\n') { &format!("{start}{gap}") } else { "" };
                assert_eq!(shown, format!("<{lead}***>"));
            }
        }
        assert_eq!(shown(&["password"], "pass, word"), "pass, word");
    }

    #[test]
    fn a_pause_frees_whole_lines_and_the_end_frees_all() {
        let mut mask = Mask::new(Arc::new(SecretForms::new(&["test-word".into()])));
        assert_eq!([mask.pass("to test\n".into()), mask.pause()], ["to ", "test\n"]);
        assert_eq!([mask.pass("-word test\ntest".into()), mask.pause(), mask.finish()], ["*** test\n", "", "test"]);
    }

    #[test]
    fn a_long_start_stays_hidden_at_a_pause_and_at_the_end() {
        let mut mask =
            Mask::new(Arc::new(SecretForms::new(&["q7Zr0wXk3Lm9Pd2B".into(), "db://app:hunter22@host".into()])));
        let lines = ["q7Zr0wX\n", "k3Lm9Pd\n"].map(|line| [mask.pass(line.into()), mask.pause()].concat());
        assert_eq!(lines.concat(), b"q7Zr0wX\n***\n");
        assert_eq!([mask.pass("at db://app:hunter22@".into()), mask.finish()].concat(), b"at ***");
    }

    #[test]
    fn ruled_lines_are_no_wrapped_key() {
        let mut mask = Mask::new(Arc::new(SecretForms::new(&["-----BEGIN KEY-----".into()])));
        assert!(mask.pass(("-".repeat(79) + "\n").repeat(2).into()).len() > 150);
    }

    #[test]
    fn the_base64_of_a_secret_is_hidden_without_its_start() {
        const SECRET: &str = "Zq81mWx0Pd73LkRt5n4Jd8sLc2bq7Zr0wXk3";
        assert_eq!(shown(&[SECRET], &format!("<{}>", &BASE64_STANDARD.encode(SECRET)[21..])), "<***>");
    }

    #[test]
    fn no_run_of_quoting_is_held_back_without_end() {
        let secret = "-----BEGIN KEY-----";
        let forms = Arc::new(SecretForms::new(&[secret.into(), r"\\host\share".into()]));
        for (start, filler) in [("", r"\"), ("--", r"\"), ("LS0tLS1C", "\n"), ("LS0tLS1C", r"\n")] {
            let text = start.to_owned() + &filler.repeat(1500);
            assert!(Mask::new(forms.clone()).pass(text.into()).len() > 1000, "{start}{filler}");
        }
        let run = r"\".repeat(100);
        assert!(shown(&[secret], &format!("{run}{secret}{run}.")).ends_with(&format!(r"\***{run}.")));
    }

    #[test]
    fn hiding_goes_on_after_a_flush() {
        let mut mask = Mask::new(Arc::new(SecretForms::new(&["password".into()])));
        let pieces =
            [mask.pass("a pa".into()), mask.flush(), mask.pass("sswor".into()), mask.flush(), mask.pass("d b".into())];
        assert_eq!(pieces.concat(), b"a pa*** b");
        assert!(!mask.is_open());
    }
}
