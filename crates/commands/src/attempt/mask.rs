//! Hides secrets in what a command prints, however that is cut into pieces.

use bytes::Bytes;

const MASK: &[u8] = b"***";
/// Hiding a shorter line of a secret, such as a lone brace, would garble the log and hide nothing.
const PART_BYTES_MIN: usize = 4;

/// Finds one text in a stream in linear time, after Knuth, Morris and Pratt.
struct Finder {
    text: Bytes,
    /// For each length matched, the longest shorter match that it ends with.
    fallback: Vec<usize>,
    matched: usize,
}

impl Finder {
    fn new(text: Bytes) -> Self {
        let mut finder = Self { text, fallback: vec![0, 0], matched: 0 };
        for at in 1..finder.text.len() {
            finder.take(finder.text[at]);
            finder.fallback.push(finder.matched);
        }
        Self { matched: 0, ..finder }
    }

    fn take(&mut self, byte: u8) {
        while self.matched > 0 && self.text.get(self.matched) != Some(&byte) {
            self.matched = self.fallback[self.matched];
        }
        self.matched += usize::from(self.text[self.matched] == byte);
    }
}

/// For one stream. Each line of a secret is hidden on its own too, since tools indent lines and change their ends.
pub struct Mask {
    finders: Vec<Finder>,
    /// The bytes that may yet turn out to be in a secret, and whether each is known to be.
    held: Vec<(u8, bool)>,
    /// Whether the last byte given out was hidden.
    hiding: bool,
}

impl Mask {
    pub fn new(secrets: &[Bytes]) -> Self {
        let mut texts = secrets.to_vec();
        for secret in secrets {
            let lines = secret.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii);
            texts.extend(lines.filter(|line| line.len() >= PART_BYTES_MIN).map(|line| secret.slice_ref(line)));
        }
        texts.retain(|text| !text.is_empty());
        texts.sort();
        texts.dedup();
        Self { finders: texts.into_iter().map(Finder::new).collect(), held: Vec::new(), hiding: false }
    }

    /// Gives what can be shown so far.
    pub fn pass(&mut self, data: Bytes) -> Bytes {
        if self.finders.is_empty() {
            return data;
        }
        for byte in data {
            self.held.push((byte, false));
            self.finders.iter_mut().for_each(|finder| finder.take(byte));
            let found = self.finders.iter().filter(|finder| finder.matched == finder.text.len());
            self.hide_last(found.map(|finder| finder.matched).max().unwrap_or(0));
        }
        self.release(self.held.len() - self.undecided())
    }

    /// Gives the rest. The start of a secret is hidden too, as the command may have been killed while printing it.
    pub fn finish(&mut self) -> Bytes {
        if self.undecided() >= PART_BYTES_MIN {
            self.hide_last(self.undecided());
        }
        self.release(self.held.len())
    }

    /// How many of the last bytes are the start of a secret.
    fn undecided(&self) -> usize {
        let start = |finder: &Finder| {
            if finder.matched == finder.text.len() { finder.fallback[finder.matched] } else { finder.matched }
        };
        self.finders.iter().map(start).max().unwrap_or(0)
    }

    fn hide_last(&mut self, count: usize) {
        self.held.iter_mut().rev().take(count).for_each(|(_, hidden)| *hidden = true);
    }

    fn release(&mut self, count: usize) -> Bytes {
        let mut shown = Vec::new();
        for (byte, hidden) in self.held.drain(..count) {
            match (hidden, std::mem::replace(&mut self.hiding, hidden)) {
                (false, _) => shown.push(byte),
                (true, false) => shown.extend(MASK),
                (true, true) => {}
            }
        }
        shown.into()
    }
}

/// Hides secrets in a whole message.
pub fn masked(message: String, secrets: &[Bytes]) -> String {
    let mut mask = Mask::new(secrets);
    String::from_utf8_lossy(&[mask.pass(message.into()), mask.finish()].concat()).into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_result_is_the_same_however_the_text_is_cut() {
        let secrets = ["abab-c", "-cdef", "{\n  first line\r\nsecond\n}\n"].map(Bytes::from);
        for (text, expected) in [
            ("x ababab-c y", "x ab*** y"),
            ("abab-cdef abab- aba", "*** abab- aba"),
            ("<{\n  first line\r\nsecond\n}\n>", "<***>"),
            ("> first line\n> second\n> }", "> ***\n> ***\n> }"),
            ("killed at abab", "killed at ***"),
        ] {
            for size in 1..=text.len() {
                let mut mask = Mask::new(&secrets);
                let mut shown: Vec<u8> =
                    text.as_bytes().chunks(size).flat_map(|piece| mask.pass(Bytes::copy_from_slice(piece))).collect();
                shown.extend(mask.finish());
                assert_eq!(String::from_utf8(shown).unwrap(), expected, "in pieces of {size}");
            }
        }
    }
}
