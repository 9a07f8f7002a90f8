//! Adds up the tests of one report. Some tools list each try, so a failure stays open until its suite ends.

use offshoot_graph::{FailedTest, Tests};
use std::collections::HashMap;

/// Bounds the memory. A suite's further failures count at once.
const OPEN_MAX: usize = 4096;

pub struct Count<'a> {
    tests: &'a mut Tests,
    /// The failures of this suite that no pass has followed, in their order, with the number of tries.
    open: Vec<(FailedTest, u64)>,
    /// By the keys of their names.
    places: HashMap<u64, usize>,
}

fn key(name: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer than a key"))
}

impl<'a> Count<'a> {
    pub fn new(tests: &'a mut Tests) -> Self {
        Self { tests, open: Vec::new(), places: HashMap::new() }
    }

    pub fn skip(&mut self) {
        self.tests.skipped += 1;
    }

    pub fn pass(&mut self, name: &str) {
        self.tests.passed += 1;
        let key = key(name);
        let Some(place) = self.places.remove(&key) else { return self.enrol(key) };
        let (test, tries) = &mut self.open[place];
        *tries = 0;
        list(&mut self.tests.retried, test.clone());
    }

    pub fn fail(&mut self, test: FailedTest) {
        let key = key(&test.name);
        if let Some(&place) = self.places.get(&key) {
            self.open[place].1 += 1;
            return;
        }
        self.enrol(key);
        if self.open.len() < OPEN_MAX {
            self.places.insert(key, self.open.len());
            self.open.push((test, 1));
        } else {
            self.tests.failed += 1;
        }
    }

    pub fn end_suite(&mut self) {
        self.places.clear();
        for (test, tries) in self.open.drain(..).filter(|(_, tries)| *tries > 0) {
            self.tests.failed += tries;
            list(&mut self.tests.failures, test);
        }
    }

    /// A sum, since tests may run in any order.
    fn enrol(&mut self, key: u64) {
        self.tests.roster = Some(self.tests.roster.unwrap_or(0).wrapping_add(key));
    }
}

fn list(listed: &mut Vec<FailedTest>, test: FailedTest) {
    listed.extend((listed.len() < Tests::LISTED_MAX).then_some(test));
}
