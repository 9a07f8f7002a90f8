//! What a host's agent finds in its scratch folder, besides its own engines.

use crate::backend::Key;
use crate::backend::folder;
use crate::backend::process::Processes;
use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::sync::watch;

const PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Survey {
    /// The engines of the host's other agents, such as one that is finishing. Each GPU counts for only one of them.
    pub others: Vec<(Key, Needs)>,
    /// What it offers. Unless that was given, it is the most that has been free, since earlier engines take some at first.
    pub disk: u64,
}

#[derive(Clone)]
pub(crate) struct Surveyor {
    pub processes: Processes,
    pub gpu_devices: Vec<String>,
    pub is_disk_given: bool,
}

impl Surveyor {
    /// Looks at once, and then for as long as the result is watched.
    pub fn start(self, disk: u64) -> watch::Receiver<Survey> {
        let (sender, receiver) = watch::channel(self.look(disk));
        tokio::spawn(async move {
            while tokio::time::timeout(PERIOD, sender.closed()).await.is_err() {
                let (this, disk) = (self.clone(), sender.borrow().disk);
                if let Ok(survey) = self.processes.chore(move || Ok(this.look(disk))).await {
                    sender.send_if_modified(|last| std::mem::replace(last, survey.clone()) != survey);
                }
            }
        });
        receiver
    }

    /// It blocks.
    fn look(&self, disk: u64) -> Survey {
        let mut uncounted = BTreeSet::from_iter(&self.gpu_devices);
        let count = |(key, folder::Record { needs, devices, .. })| {
            let gpus = devices.iter().filter(|&device| uncounted.remove(device)).count() as u64;
            (key, Needs { gpus: Some(gpus), gpu_thousandths: None, ..needs })
        };
        let others = self.processes.of_namesakes().into_iter().map(count).collect();
        let free = (!self.is_disk_given).then(|| offshoot_os::free_disk_bytes(self.processes.scratch()).ok()).flatten();
        Survey { others, disk: disk.max(free.unwrap_or_default()) }
    }
}
