//! What a scenario's runs learn from one another about the lengths of their items, and about hosts.

use crate::dice::Dice;
use offshoot_fleet::Past;
use std::cell::RefCell;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Learning {
    #[default]
    Nothing,
    Truth,
    /// Random lengths, for most of the items, so that they start in any order.
    Nonsense,
}

#[derive(Debug)]
pub struct History {
    learning: Learning,
    past: RefCell<Past>,
}

impl History {
    pub fn new(learning: Learning) -> Self {
        Self { learning, past: RefCell::default() }
    }

    pub fn past(&self) -> Past {
        self.past.borrow().clone()
    }

    pub fn learn(&self, seed: u64, Past { mut items, mut hosts, .. }: Past) {
        if self.learning == Learning::Nonsense {
            let mut dice = Dice::new(seed, "history");
            for lengths in items.values_mut() {
                lengths.retain(|_| dice.percent(90));
                lengths.iter_mut().for_each(|(_, length)| *length = dice.one_of([0, 1, 60, 300, 1000, 9000, u32::MAX]));
                // Otherwise only the order of many items would seem to matter.
                lengths.extend([(0, u32::MAX / 4); 12].into_iter().chain([(0, u32::MAX)]));
            }
            hosts.values_mut().for_each(|percent| *percent = dice.one_of([0, 50, 100, 300, u16::MAX]));
        }
        if self.learning != Learning::Nothing {
            self.past.replace(Past { items, hosts, ..Past::default() });
        }
    }
}
