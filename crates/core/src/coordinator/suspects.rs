//! Which roots may have commands at work, so that a later one can ask about them instead of waiting out a lease.
//!
//! A root journals them with its own incarnation, and only the very next root believes that. So no engine waits for
//! the record: a root that dies without it, or that keeps none, leaves its successor to the timer.

use crate::Succession;
use crate::wire::journal::Entry;
use offshoot_fleet::RootName;

pub(super) struct Suspects {
    succession: Option<Succession>,
    /// Those before this root, if they are all known.
    earlier: Option<Vec<RootName>>,
}

impl Suspects {
    pub fn new(succession: Option<Succession>) -> Self {
        Self { succession, earlier: None }
    }

    /// A root that isn't known to have exited may still grant leases, and run commands of its own.
    pub fn replay(&mut self, incarnation: u32, roots: Vec<RootName>) {
        let is_usable = |own: &Succession| {
            own.incarnation.checked_sub(1) == Some(incarnation) && roots.iter().all(|root| own.exited.contains(root))
        };
        self.earlier = self.succession.as_ref().is_some_and(is_usable).then_some(roots);
    }

    pub fn earlier(&self) -> Option<&[RootName]> {
        self.earlier.as_deref()
    }

    /// No earlier root has a command at work.
    pub fn clear(&mut self) {
        self.earlier = Some(Vec::new());
    }

    pub fn entry(&self) -> Option<Entry> {
        let &Succession { incarnation, name, .. } = self.succession.as_ref()?;
        Some(Entry::Suspects { incarnation, roots: [self.earlier()?, &[name]].concat() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_roots_word_counts_and_only_if_all_that_it_names_have_exited() {
        let asked = |incarnation, roots: &[RootName]| {
            let mut suspects = Suspects::new(Some(Succession { incarnation: 4, name: 40, exited: vec![20, 30] }));
            suspects.replay(incarnation, roots.into());
            (suspects.earlier().is_some(), suspects.entry().is_some())
        };
        assert_eq!(asked(3, &[20, 30]), (true, true));
        assert_eq!(asked(2, &[20]), (false, false));
        assert_eq!(asked(3, &[10, 30]), (false, false));
    }
}
