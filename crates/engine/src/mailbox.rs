//! Inputs that wait for the thread that keeps the core's time.
//!
//! A core that runs on whichever thread has an input must fetch its state from another processor's cache each time.
//! So while it is busy, small messages and the results of jobs are left here for one thread.
//! See `journal/one-thread-for-a-busy-core.md`.

use offshoot_core::{Input, Time};
use std::time::Duration;

/// Whoever would leave more waits for the core instead, which holds back the connection.
const BYTES_MAX: usize = 256 << 10;
const PERIOD: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Mailbox {
    inputs: Vec<Input>,
    bytes: usize,
    is_open: bool,
    /// Whether its thread won't look again unless it is woken.
    is_unattended: bool,
    period_start: Time,
    worked: Duration,
}

impl Mailbox {
    pub fn takes(&self, inputs: &[Input], bytes: usize) -> bool {
        self.is_open && self.bytes + size_of_val(inputs) + bytes <= BYTES_MAX
    }

    /// Says whether the caller must wake the thread.
    pub fn put(&mut self, inputs: Vec<Input>, bytes: usize) -> bool {
        self.bytes += size_of_val(&inputs[..]) + bytes;
        self.inputs.extend(inputs);
        std::mem::take(&mut self.is_unattended)
    }

    pub fn take(&mut self) -> Vec<Input> {
        self.bytes = 0;
        std::mem::take(&mut self.inputs)
    }

    /// Says whether the thread may sleep.
    pub fn leave_if_empty(&mut self) -> bool {
        self.is_unattended = self.inputs.is_empty();
        self.is_unattended
    }

    /// It is open after each period in which the core worked for half of the time.
    pub fn note_work(&mut self, from: Time, until: Time) {
        self.worked += until.saturating_sub(from);
        let period = until.saturating_sub(self.period_start);
        if period >= PERIOD {
            self.is_open = std::mem::take(&mut self.worked) >= period / 2;
            self.period_start = until;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn busy() -> Mailbox {
        let mut mailbox = Mailbox::default();
        mailbox.note_work(Time::ZERO, PERIOD);
        mailbox
    }

    #[test]
    fn it_is_open_only_while_the_core_is_busy_and_keeps_what_it_has() {
        assert!(!Mailbox::default().takes(&[Input::Tick], 0));
        let mut mailbox = busy();
        assert!(mailbox.takes(&[Input::Tick], 0));
        mailbox.put(vec![Input::Tick], 0);
        mailbox.put(vec![Input::ShortOfDisk], 0);
        mailbox.note_work(PERIOD * 3, PERIOD * 4);
        assert!(!mailbox.takes(&[Input::Tick], 0));
        assert!(matches!(mailbox.take()[..], [Input::Tick, Input::ShortOfDisk]));
    }

    #[test]
    fn a_sleeping_thread_is_woken_once_and_none_sleeps_on_mail() {
        let mut mailbox = busy();
        assert!(mailbox.leave_if_empty());
        assert!(mailbox.put(vec![Input::Tick], 0));
        assert!(!mailbox.put(vec![Input::Tick], 0));
        assert!(!mailbox.leave_if_empty());
    }

    #[test]
    fn even_empty_inputs_fill_it() {
        let mut mailbox = busy();
        (0..BYTES_MAX / size_of::<Input>()).for_each(|_| _ = mailbox.put(vec![Input::Tick], 0));
        assert!(!mailbox.takes(&[Input::Tick], 0));
        mailbox.take();
        assert!(mailbox.takes(&[Input::Tick], 0) && !mailbox.takes(&[Input::Tick], BYTES_MAX));
    }
}
