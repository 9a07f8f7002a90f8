//! Which attempts each part of a connection rests on.

use super::{Pos, Stamp};
use offshoot_graph::Provenance;
use serde::{Deserialize, Serialize};

/// The stamps of a connection's data. Most connections have one for all of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// In order: where the data with each earlier stamp ends.
    pub earlier: Vec<(u64, Stamp)>,
    /// Of all that follows those.
    pub last: Stamp,
    /// Of all the data. It travels and is stored in positions.
    #[serde(skip)]
    pub provenance: Provenance,
}

/// Like positions, they are compared without their provenance.
impl PartialEq for Marks {
    fn eq(&self, other: &Self) -> bool {
        (&self.earlier, self.last) == (&other.earlier, other.last)
    }
}

impl Marks {
    /// Gives a position the stamp of the data just before it.
    pub fn stamp(&self, pos: Pos) -> Pos {
        let earlier = self.earlier.get(self.earlier.partition_point(|&(end, _)| end < pos.offset));
        let of_data = (earlier.map_or(self.last, |it| it.1), self.provenance);
        let (mark, provenance) = if pos.offset == 0 { Default::default() } else { of_data };
        Pos { mark, provenance, ..pos }
    }

    /// The first place after `offset` at which the stamp changes.
    pub fn next_change(&self, offset: u64) -> u64 {
        let later = &self.earlier[self.earlier.partition_point(|&(end, _)| end <= offset)..];
        later.iter().map(|it| it.0).find(|&end| end > offset).unwrap_or(u64::MAX)
    }

    /// The last place before `offset` at which the stamp changes, or the start.
    pub fn last_change(&self, offset: u64) -> u64 {
        self.earlier[..self.earlier.partition_point(|&(end, _)| end < offset)].last().map_or(0, |it| it.0)
    }

    /// Says that what follows `head` has this stamp.
    pub fn change(&mut self, head: u64, stamp: Stamp) {
        if stamp != self.last && head > self.earlier.last().map_or(0, |it| it.0) {
            self.earlier.push((head, self.last));
        }
        self.last = stamp;
    }

    /// Those of the data before a position. If that is of other data, only its own stamp is known.
    pub fn up_to(&self, pos: Pos) -> Self {
        let count = if self.stamp(pos) == pos { self.earlier.partition_point(|it| it.0 < pos.offset) } else { 0 };
        Self { earlier: self.earlier[..count].into(), last: pos.mark, provenance: pos.provenance }
    }

    pub fn is_uniform(&self) -> bool {
        self.earlier.is_empty()
    }
}

/// Whether a checkpoint's step could differ between attempts. It is stored where earlier releases had a `bool`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Variation {
    #[default]
    None,
    /// Each output has one stamp, which its position gives.
    Uniform,
    /// For each output.
    Marked(Vec<Marks>),
}

impl Variation {
    pub fn new(is_nondeterministic: bool, outputs: impl Iterator<Item = Marks> + Clone) -> Self {
        match outputs.clone().all(|marks| marks.is_uniform()) {
            true if is_nondeterministic => Self::Uniform,
            true => Self::None,
            false => Self::Marked(outputs.collect()),
        }
    }

    pub fn marks(&self) -> &[Marks] {
        if let Self::Marked(marks) = self { marks } else { &[] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_has_the_stamp_of_the_data_just_before_it() {
        let ([a, unused, b], mut marks) = ([1, 2, 3].map(|it| Stamp::of(&it)), Marks::default());
        [(0, a), (5, a), (10, unused), (10, b)].into_iter().for_each(|(head, stamp)| marks.change(head, stamp));
        let at = |offset| marks.stamp(Pos { offset, ..Pos::START });
        assert_eq!([0, 1, 10, 11].map(|offset| at(offset).mark), [Stamp::default(), a, a, b]);
        assert_eq!([0, 9, 10].map(|offset| marks.next_change(offset)), [10, 10, u64::MAX]);
        assert_eq!([0, 10, 11].map(|offset| marks.last_change(offset)), [0, 0, 10]);
        assert_eq!((marks.up_to(at(10)), marks.up_to(at(11))), (Marks { last: a, ..Marks::default() }, marks.clone()));
        assert!(marks.up_to(Pos { mark: unused, ..at(11) }).is_uniform());
    }

    #[test]
    fn what_earlier_releases_stored_is_read() {
        let read = |stored: bool| postcard::from_bytes(&postcard::to_extend(&stored, Vec::new()).unwrap()).unwrap();
        assert!(matches!([false, true].map(read), [Variation::None, Variation::Uniform]));
    }
}
