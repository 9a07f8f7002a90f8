//! Which attempts are frozen, and not killed, when the lease ends.
//!
//! A *protected* attempt is frozen for as long as the lease is over or nearly so. One that is *held* stays frozen whatever
//! becomes of the lease, until the engine thaws it.

use std::collections::HashMap;
use std::time::Duration;

#[derive(Clone, Copy, PartialEq)]
enum Care {
    None,
    Protected,
    Held,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Frost {
    #[default]
    Thawed,
    /// Some process may still be in a system call.
    Freezing,
    Frozen,
}

#[derive(Default)]
pub struct Wards {
    /// By their accounts' tags.
    all: HashMap<u64, (Care, Frost)>,
    /// An attempt with a lower tag is from before the engine was last orphaned.
    first_tag: u64,
    /// When the protected ones are to be frozen.
    pub freeze_at: Option<Duration>,
}

impl Wards {
    pub fn protect(&mut self, account: u64) {
        if account >= self.first_tag {
            self.all.entry(account).or_insert((Care::None, Frost::Thawed));
        }
        self.change(account, Care::None, Care::Protected);
    }

    /// Says whether it was held, and so must never run again.
    pub fn unprotect(&mut self, account: u64) -> bool {
        let was_held = self.care(account) == Care::Held;
        if was_held {
            self.forget(account)
        } else {
            self.change(account, Care::Protected, Care::None)
        }
        was_held
    }

    /// Holds the protected ones. No other attempt so far may start anything more. Gives any of those that is frozen.
    pub fn hold(&mut self, next_tag: u64) -> Vec<u64> {
        self.first_tag = next_tag;
        let others = self.all.extract_if(|_, (care, _)| std::mem::replace(care, Care::Held) == Care::None);
        others.filter(|(_, (_, frost))| *frost != Frost::Thawed).map(|(account, _)| account).collect()
    }

    pub fn thaw(&mut self, account: u64) {
        self.change(account, Care::Held, Care::Protected);
    }

    pub fn forget(&mut self, account: u64) {
        self.all.remove(&account);
    }

    pub fn is_cut_off(&self, account: u64) -> bool {
        account < self.first_tag && !self.all.contains_key(&account)
    }

    pub fn must_stand_still(&self, account: u64, now: Duration) -> bool {
        match self.care(account) {
            Care::None => false,
            Care::Protected => self.freeze_at.is_some_and(|at| now >= at),
            Care::Held => true,
        }
    }

    pub fn delays_start(&self, account: u64, now: Duration) -> bool {
        self.must_stand_still(account, now) || self.frost(account) != Frost::Thawed
    }

    pub fn frost(&self, account: u64) -> Frost {
        self.all.get(&account).map(|ward| ward.1).unwrap_or_default()
    }

    pub fn note_frost(&mut self, account: u64, frost: Frost) {
        self.all.entry(account).and_modify(|ward| ward.1 = frost);
    }

    pub fn accounts(&self) -> Vec<u64> {
        self.all.keys().copied().collect()
    }

    fn care(&self, account: u64) -> Care {
        self.all.get(&account).map_or(Care::None, |ward| ward.0)
    }

    fn change(&mut self, account: u64, from: Care, to: Care) {
        self.all.get_mut(&account).filter(|ward| ward.0 == from).into_iter().for_each(|ward| ward.0 = to);
    }
}
