//! Chooses the host for an engine.

use crate::backend::{Key, Placement};
use offshoot_fleet::is_among;
use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a host says that it has.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub name: String,
    pub tags: Vec<String>,
    pub os: String,
    pub amounts: Amounts,
}

/// Engines, cores, bytes of memory, bytes of disk, and GPUs.
pub(crate) type Amounts = [u64; 5];
const CPUS: usize = 1;
const GPUS: usize = 4;

/// An engine reserves only what it asks for.
fn amounts(needs: &Needs) -> Amounts {
    [Some(1), needs.cpus, needs.memory, needs.disk, needs.gpus].map(Option::unwrap_or_default)
}

fn sum(one: Amounts, other: Amounts) -> Amounts {
    std::array::from_fn(|index| one[index].saturating_add(other[index]))
}

pub(super) struct Machine {
    pub offer: Offer,
    engines: BTreeMap<Key, Needs>,
    used: Amounts,
}

impl Machine {
    pub fn new(offer: Offer) -> Self {
        Self { offer, engines: BTreeMap::new(), used: Amounts::default() }
    }

    pub fn engines(&self) -> impl Iterator<Item = Key> {
        self.engines.keys().copied()
    }

    pub fn add(&mut self, key: Key, needs: Needs) {
        self.used = sum(self.used, amounts(&needs));
        self.engines.insert(key, needs);
    }

    pub fn remove(&mut self, key: Key) {
        let freed = self.engines.remove(&key).as_ref().map(amounts).unwrap_or_default();
        self.used = std::array::from_fn(|index| self.used[index].saturating_sub(freed[index]));
    }

    /// Whether the engine would fit if nothing else ran here.
    fn suits(&self, needs: &Needs) -> bool {
        needs.tags.iter().all(|tag| self.offer.tags.contains(tag))
            && needs.os.as_ref().is_none_or(|os| *os == self.offer.os)
            && self.has_room(amounts(needs), Amounts::default())
    }

    fn has_room(&self, wanted: Amounts, taken: Amounts) -> bool {
        sum(wanted, taken)
            .iter()
            .zip(self.offer.amounts)
            .zip(wanted)
            .all(|((&total, offered), wanted)| wanted == 0 || total <= offered)
    }

    /// The least goes first. GPU hosts are kept for GPU work, and engines are spread by the hosts' cores.
    fn cost(&self, needs: &Needs) -> (bool, u128) {
        let wasteful = self.offer.amounts[GPUS] > 0 && amounts(needs)[GPUS] == 0;
        let [engines, cpus, ..] = self.used;
        (wasteful, (u128::from(engines.max(cpus)) + 1) * 1_000_000 / u128::from(self.offer.amounts[CPUS].max(1)))
    }
}

/// `passed_over` each keep a claim on the host that they are likeliest to get, so that small engines can't starve them.
pub(super) fn place(hosts: &[(u64, &Machine)], needs: &Needs, passed_over: &[Needs]) -> Result<u64, Box<Placement>> {
    let refuse = |reason: &str, permanent| Err(Box::new(Placement::Refused { reason: reason.to_owned(), permanent }));
    if needs.image.is_some() {
        return refuse("hosts don't run images", true);
    }
    let suiting = |needs| hosts.iter().filter(move |(_, machine)| machine.suits(needs));
    let mut claimed = BTreeMap::<u64, Amounts>::new();
    for needs in passed_over.iter().filter(|needs| !suiting(needs).any(|(_, it)| it.has_room(amounts(needs), it.used)))
    {
        if let Some((id, _)) = suiting(needs).min_by_key(|(_, machine)| machine.cost(needs)) {
            let claim = claimed.entry(*id).or_default();
            *claim = sum(*claim, amounts(needs));
        }
    }
    let taken = |id, machine: &Machine| sum(machine.used, claimed.get(id).copied().unwrap_or_default());
    let roomy = suiting(needs).filter(|(id, machine)| machine.has_room(amounts(needs), taken(id, machine)));
    if let Some((id, _)) = roomy.min_by_key(|(_, machine)| machine.cost(needs)) {
        return Ok(*id);
    }
    // Hosts come and go, so neither of these is for good.
    let full: Vec<_> = suiting(needs).map(|(_, machine)| *machine).collect();
    match (hosts.len(), full.len()) {
        (0, _) => refuse("no host has joined the orchestrator", false),
        (count, 0) => refuse(&format!("no host has what it needs, of the {count} that have joined"), false),
        (_, count) => {
            let reason = format!("every host that could run it is full ({count} of {})", hosts.len());
            Err(Box::new(Placement::Full { reason, among: rivals(&full, needs) }))
        }
    }
}

/// The narrowest description that covers the engines in the way.
fn rivals(full: &[&Machine], needs: &Needs) -> Needs {
    let mut but_gpus = amounts(needs);
    but_gpus[GPUS] = 0;
    if amounts(needs)[GPUS] > 0 && full.iter().all(|machine| machine.has_room(but_gpus, machine.used)) {
        return Needs { gpus: Some(1), ..Needs::default() };
    }
    let alike = Needs { tags: needs.tags.clone(), os: needs.os.clone(), ..Needs::default() };
    let only_alike = full.iter().flat_map(|machine| machine.engines.values()).all(|other| is_among(other, &alike));
    if only_alike { alike } else { Needs::default() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Session;

    fn machine(tags: &[&str], cpus: u64, gpus: u64, running: &[Needs]) -> Machine {
        let tags = tags.iter().map(|tag| tag.to_string()).collect();
        let mut machine =
            Machine::new(Offer { tags, os: "linux".into(), amounts: [8, cpus, 100, 100, gpus], ..Offer::default() });
        for (engine, needs) in (0..).zip(running) {
            machine.add(Key { session: Session(0), engine }, needs.clone());
        }
        machine
    }

    fn outcome(machines: &[Machine], needs: &Needs, passed_over: &[Needs]) -> String {
        match place(&(0..).zip(machines).collect::<Vec<_>>(), needs, passed_over).map_err(|placement| *placement) {
            Ok(id) => format!("host {id}"),
            Err(Placement::Full { among, .. }) => format!("behind {among}"),
            Err(Placement::Refused { permanent, .. }) => format!("refused {permanent}"),
            Err(Placement::Started) => unreachable!(),
        }
    }

    fn cpus(count: u64) -> Needs {
        Needs { cpus: Some(count), ..Needs::default() }
    }

    #[test]
    fn engines_go_where_they_fit_and_spread_out() {
        let (any, gpu) = (Needs::default(), Needs { gpus: Some(1), ..Needs::default() });
        let machines = [machine(&[], 4, 1, &[]), machine(&["big"], 4, 0, &[cpus(3)]), machine(&[], 4, 0, &[])];
        assert_eq!(outcome(&machines, &any, &[]), "host 2");
        assert_eq!(outcome(&machines, &gpu, &[]), "host 0");
        let big = Needs { tags: vec!["big".into()], ..cpus(1) };
        assert_eq!(outcome(&machines, &big, &[]), "host 1");
        assert_eq!(outcome(&machines, &Needs { cpus: Some(2), ..big }, &[]), "behind engine()");
        assert_eq!(outcome(&[machine(&[], 4, 1, std::slice::from_ref(&gpu))], &gpu, &[]), "behind engine(gpus: 1)");
        for impossible in
            [cpus(5), Needs { disk: Some(101), ..any.clone() }, Needs { os: Some("macos".into()), ..any.clone() }]
        {
            assert_eq!(outcome(&machines, &impossible, &[]), "refused false");
        }
        assert_eq!(outcome(&machines, &Needs { image: Some("a".into()), ..any }, &[]), "refused true");
    }

    #[test]
    fn small_engines_leave_room_for_a_large_one_that_waits() {
        let machines = [machine(&[], 4, 0, &[cpus(1)])];
        assert_eq!(outcome(&machines, &cpus(1), &[]), "host 0");
        assert_eq!(outcome(&machines, &cpus(1), &[cpus(4)]), "behind engine()");
        assert_eq!(outcome(&machines, &Needs::default(), &[cpus(4)]), "host 0");
    }
}
