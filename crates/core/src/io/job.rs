//! A few steps of one built-in treatment, packed so that any thread can take them.

#[derive(Debug)]
pub struct Job;
#[derive(Debug)]
pub struct JobDone;

impl Job {
    pub fn run(self) -> JobDone {
        JobDone
    }
}
