//! The thread that writes one root's notes. All who wait for the disk at one time share a sync.

use super::seal;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

/// The pause after a write, in which notes gather without waking the writer.
const GATHER: Duration = Duration::from_millis(20);

type Waiter = mpsc::Sender<io::Result<()>>;

enum Order {
    Append(Box<dyn FnOnce() -> Vec<u8> + Send>),
    Sync(Waiter),
}

pub struct Writer {
    orders: mpsc::Sender<Order>,
    /// A message or its end cuts the pause short.
    hurry: mpsc::SyncSender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Writer {
    pub fn start(folder: PathBuf, incarnation: u64) -> Self {
        let ((orders, received), (hurry, hurried)) = (mpsc::channel(), mpsc::sync_channel(1));
        let work = move || {
            let mut waiters = Vec::new();
            let Err(error) = write(&folder, incarnation, &received, &hurried, &mut waiters) else { return };
            let later = received.iter().filter_map(|order| if let Order::Sync(it) = order { Some(it) } else { None });
            for waiter in waiters.into_iter().chain(later) {
                _ = waiter.send(Err(io::Error::new(error.kind(), error.to_string())));
            }
        };
        Self { orders, hurry, thread: std::thread::Builder::new().spawn(work).ok() }
    }

    /// `note` may block.
    pub fn append(&self, note: impl FnOnce() -> Vec<u8> + Send + 'static) {
        _ = self.orders.send(Order::Append(Box::new(note)));
    }

    pub fn sync(&self) -> impl FnOnce() -> io::Result<()> + use<> {
        let (waiter, answer) = mpsc::channel();
        _ = self.orders.send(Order::Sync(waiter));
        _ = self.hurry.try_send(());
        move || answer.recv().unwrap_or_else(|_| Err(io::Error::other("the system has no thread to write it")))
    }

    pub fn close(self) {
        drop((self.orders, self.hurry));
        _ = self.thread.map(JoinHandle::join);
    }
}

fn write(
    folder: &Path,
    incarnation: u64,
    orders: &mpsc::Receiver<Order>,
    hurried: &mpsc::Receiver<()>,
    waiters: &mut Vec<Waiter>,
) -> io::Result<()> {
    offshoot_os::create_private_dir(folder)?;
    let mut file = io::BufWriter::new(File::create_new(folder.join(incarnation.to_string()))?);
    let mut unsynced_folders = folder.ancestors().take(2);
    for first in orders {
        for order in [first].into_iter().chain(orders.try_iter()) {
            match order {
                Order::Append(note) => {
                    let note = note();
                    file.write_all(&[&(note.len() as u32).to_le_bytes()[..], &seal(&note), &note].concat())?
                }
                Order::Sync(waiter) => waiters.push(waiter),
            }
        }
        file.flush()?;
        if waiters.is_empty() {
            _ = hurried.recv_timeout(GATHER);
        } else {
            file.get_ref().sync_data()?;
            unsynced_folders.try_for_each(offshoot_os::sync_dir)?;
            waiters.drain(..).for_each(|waiter| _ = waiter.send(Ok(())));
        }
    }
    Ok(())
}
