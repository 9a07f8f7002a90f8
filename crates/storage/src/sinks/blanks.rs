//! Makes the next bodies of a large tree ahead of it, empty and labelled. That is over a third of the work of staging a small file.
//!
//! No record leads to a blank, so one that is left over counts for as little as a body whose root died.

use super::layout::Layout;
use crate::root::Root;
use crate::staging::Label;
use std::fs::File;
use std::iter::Flatten;
use std::sync::mpsc::{IntoIter, sync_channel};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;

/// Three batches can be open at a time.
const BATCH_FILES: u64 = 8;

/// An index, and its file if that could be made.
type Blank = (u64, Option<File>);

/// One sink of a run has blanks at a time, which bounds their descriptors.
pub type BlanksTurn = Weak<()>;

/// Drop it before the manifest's lock, which covers its files.
pub struct Blanks {
    /// Dropping this ends the thread, so it comes first.
    made: Flatten<IntoIter<Vec<Blank>>>,
    _thread: JoinOnDrop,
    _turn: Arc<()>,
}

struct JoinOnDrop(Option<JoinHandle<()>>);

impl Blanks {
    pub fn start(root: &Root, layout: &Layout, first_index: u64) -> Option<Self> {
        let mut turn = Some(root.blanks_turn.lock()).filter(|turn| turn.strong_count() == 0)?;
        let (run_id, layout, (sender, made)) = (root.run_id, layout.clone(), sync_channel(1));
        let make = move |index| {
            let file =
                offshoot_os::private_file_options().read(true).write(true).create_new(true).open(layout.body(index));
            let label = Label { owner: layout.owner(index), acknowledged: 0 };
            (index, file.ok().inspect(|file| _ = label.attach_for(run_id, file)))
        };
        let firsts = (first_index..).step_by(BATCH_FILES as usize);
        let mut batches = firsts.map(move |first| Vec::from_iter((first..first + BATCH_FILES).map(&make)));
        let work = move || _ = batches.try_for_each(|batch| sender.send(batch));
        let thread = std::thread::Builder::new().name("blanks".into()).spawn(work).ok()?;
        let held = Arc::new(());
        *turn = Arc::downgrade(&held);
        Some(Self { made: made.into_iter().flatten(), _thread: JoinOnDrop(Some(thread)), _turn: held })
    }

    /// Call it for each index in turn.
    pub fn take(&mut self, index: u64) -> Option<File> {
        self.made.next().filter(|blank| blank.0 == index)?.1
    }
}

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        _ = self.0.take().map(JoinHandle::join);
    }
}
