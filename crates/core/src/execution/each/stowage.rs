//! Short records that are seldom read. They go to the archive together, in bundles.

use crate::{Archive, Limits, Record};

const BUNDLE_BYTES_MAX: u64 = 64 << 10;

/// Where a record is.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    bundle: u32,
    start: u32,
    length: u32,
}

pub(super) struct Stowage {
    /// Each until none of its records is wanted.
    closed: Vec<Option<Record>>,
    last: Vec<u8>,
    /// How many records are wanted in each bundle, and then in `last`.
    wanted: Vec<u32>,
    bundle_bytes: usize,
    archive: Archive,
}

impl Stowage {
    pub fn new(limits: &Limits, archive: Archive) -> Self {
        let bundle_bytes = BUNDLE_BYTES_MAX.min(limits.work_bytes / 16) as usize;
        Self { closed: Vec::new(), last: Vec::new(), wanted: vec![0], bundle_bytes, archive }
    }

    pub fn add(&mut self, record: &[u8]) -> Ticket {
        if self.last.len() > self.bundle_bytes {
            let bundle = std::mem::take(&mut self.last);
            self.closed.push((self.wanted[self.closed.len()] > 0).then(|| (self.archive)(bundle)));
            self.wanted.push(0);
        }
        let (bundle, start) = (self.closed.len(), self.last.len() as u32);
        self.last.extend_from_slice(record);
        self.wanted[bundle] += 1;
        Ticket { bundle: bundle as u32, start, length: record.len() as u32 }
    }

    pub fn read(&self, Ticket { bundle, start, length }: Ticket) -> Vec<u8> {
        let closed = self.closed.get(bundle as usize).map(|it| it.as_ref().expect("it is wanted").read());
        closed.as_ref().unwrap_or(&self.last)[start as usize..][..length as usize].to_vec()
    }

    pub fn remove(&mut self, ticket: Ticket) {
        let bundle = ticket.bundle as usize;
        self.wanted[bundle] -= 1;
        if let (0, Some(closed)) = (self.wanted[bundle], self.closed.get_mut(bundle)) {
            *closed = None;
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.last.capacity() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_stays_until_its_last_record_is_removed() {
        let limits = Limits { work_bytes: 16 * 15, ..Limits::new(Limits::MEMORY_MIN, 0) };
        let mut stowage = Stowage::new(&limits, std::sync::Arc::new(Record::in_memory));
        let tickets = [0, 1, 2, 3, 4].map(|byte| stowage.add(&[byte; 10]));
        tickets[..3].iter().for_each(|&ticket| stowage.remove(ticket));
        assert_eq!(Vec::from_iter(stowage.closed.iter().map(Option::is_some)), [false, true]);
        assert_eq!([3, 4].map(|at| stowage.read(tickets[at])), [[3; 10], [4; 10]]);
    }
}
