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
    /// Only the last root is a suspect, and it kept to this machine's pulses.
    machine: Option<u64>,
}

impl Suspects {
    pub fn new(succession: Option<Succession>) -> Self {
        Self { succession, earlier: None, machine: None }
    }

    /// A root that isn't known to have exited may still grant leases, and run commands of its own.
    pub fn replay(&mut self, incarnation: u32, roots: Vec<RootName>) {
        let is_usable = |own: &Succession| {
            own.incarnation.checked_sub(1) == Some(incarnation) && roots.iter().all(|root| own.exited.contains(root))
        };
        self.earlier = self.succession.as_ref().is_some_and(is_usable).then_some(roots);
    }

    pub fn replay_machine(&mut self, incarnation: u32, machine: u64) {
        let is_last = |own: &Succession| own.incarnation.checked_sub(1) == Some(incarnation);
        self.machine = self.succession.as_ref().is_some_and(is_last).then_some(machine);
    }

    pub fn machine(&self) -> Option<u64> {
        self.machine
    }

    pub fn earlier(&self) -> Option<&[RootName]> {
        self.earlier.as_deref()
    }

    /// No earlier root has a command at work.
    pub fn clear(&mut self) {
        (self.earlier, self.machine) = (Some(Vec::new()), None);
    }

    /// There may have been roots that the journal doesn't know.
    pub fn forget(&mut self) {
        (self.earlier, self.machine) = (None, None);
    }

    pub fn entries(&self) -> Vec<Entry> {
        let (Some(&Succession { incarnation, name, machine, .. }), Some(earlier)) =
            (self.succession.as_ref(), self.earlier())
        else {
            return Vec::new();
        };
        let machine = machine.filter(|_| earlier.is_empty()).map(|machine| Entry::Machine { incarnation, machine });
        [Entry::Suspects { incarnation, roots: [earlier, &[name]].concat() }].into_iter().chain(machine).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_roots_word_counts_and_only_if_all_that_it_names_have_exited() {
        let asked = |incarnation, roots: &[RootName]| {
            let mut suspects =
                Suspects::new(Some(Succession { incarnation: 4, name: 40, exited: vec![20, 30], machine: None }));
            suspects.replay(incarnation, roots.into());
            (suspects.earlier().is_some(), !suspects.entries().is_empty())
        };
        assert_eq!(asked(3, &[20, 30]), (true, true));
        assert_eq!(asked(2, &[20]), (false, false));
        assert_eq!(asked(3, &[10, 30]), (false, false));
    }

    #[test]
    fn a_machine_speaks_only_for_the_last_root_and_only_once_that_has_outwaited_the_others() {
        let mut suspects =
            Suspects::new(Some(Succession { incarnation: 4, name: 40, exited: vec![30], machine: Some(9) }));
        suspects.replay_machine(2, 7);
        assert_eq!(suspects.machine(), None);
        suspects.replay(3, vec![30]);
        suspects.replay_machine(3, 8);
        assert_eq!(suspects.machine(), Some(8));
        assert!(matches!(suspects.entries()[..], [Entry::Suspects { .. }]));
        suspects.clear();
        assert!(matches!(suspects.entries()[..], [_, Entry::Machine { incarnation: 4, machine: 9 }]));
    }
}
