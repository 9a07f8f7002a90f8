//! The pairs of bytes with which a secret may start. Most text has none, and needs no closer look.

/// For each first byte, a bit for each second one.
#[derive(Default)]
pub struct Openings(Vec<[u64; 4]>);

impl Openings {
    /// With no `second`, any may follow.
    pub fn add(&mut self, first: u8, second: Option<u8>) {
        self.0.resize(256, [0; 4]);
        let seconds = &mut self.0[usize::from(first)];
        match second {
            Some(second) => seconds[usize::from(second / 64)] |= 1 << (second % 64),
            None => seconds.fill(u64::MAX),
        }
    }

    /// How many bytes come before the first such pair. The last byte may always start one.
    pub fn plain_length(&self, text: &[u8]) -> usize {
        let opens = |&[first, second]: &[u8; 2]| {
            self.0.get(usize::from(first)).is_some_and(|it| it[usize::from(second / 64)] >> (second % 64) & 1 == 1)
        };
        text.array_windows().position(opens).unwrap_or(text.len().saturating_sub(1))
    }
}
