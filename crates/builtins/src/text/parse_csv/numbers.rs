//! Reads numbers as spreadsheets and data frames write them, and never takes a thousands mark for a decimal one.

use offshoot_graph::json::{exact_whole, has_fraction};
use serde::{Deserialize, Serialize};

/// What a file's numbers have shown so far.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Numbers {
    pub allows_comma: bool,
    has_point: bool,
    has_comma: bool,
    has_doubt: bool,
}

/// Such as `1.000` or `-12,500`.
fn may_be_thousands(word: &str) -> bool {
    word.trim_start_matches(['+', '-']).split_once(['.', ',']).is_some_and(|(before, after)| {
        (1..=3).contains(&before.len())
            && !before.starts_with('0')
            && after.len() == 3
            && after.bytes().all(|byte| byte.is_ascii_digit())
    })
}

/// Each method fails with what the word should have been.
impl Numbers {
    pub fn float(&mut self, word: &str) -> Result<f64, &'static str> {
        let number = self.parse(word).ok_or("a number")?;
        if self.allows_comma {
            // Where `;` parts the cells, `,` is the usual decimal mark, so `.` has to be shown to be one.
            if !self.has_point && word.contains('.') && may_be_thousands(word) {
                return Err("safe to read: with `;` between cells, the `.` may mark thousands. Save numbers without \
                            that mark, or with `,` before their decimals");
            }
            self.has_point |= word.contains('.');
            self.has_comma |= word.contains(',');
            self.has_doubt |= may_be_thousands(word);
        }
        match self.has_point && self.has_comma && self.has_doubt {
            true => {
                Err("safe to read: numbers have both `.` and `,`, and one may mark thousands. Save them without that")
            }
            false => Ok(number),
        }
    }

    /// Data frames write whole numbers as `12.0` or `1e+05`.
    pub fn whole(&self, word: &str) -> Result<i64, &'static str> {
        let is_doubtful = || may_be_thousands(word) || has_fraction(word);
        let written_as_float = || self.parse(word).filter(|_| !is_doubtful()).and_then(exact_whole);
        word.parse().ok().or_else(written_as_float).ok_or("a whole number of 64 bits")
    }

    fn parse(&self, word: &str) -> Option<f64> {
        let with_comma = || self.allows_comma.then(|| word.replace(',', ".").parse().ok())?;
        let number: f64 = word.parse().ok().or_else(with_comma)?;
        // Adding zero turns `-0.0` into `0.0`, so that equal values have equal bytes.
        number.is_finite().then_some(number + 0.0)
    }
}
