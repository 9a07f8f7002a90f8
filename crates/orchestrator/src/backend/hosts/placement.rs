//! Chooses the host for an engine.

use super::health::{Health, Trust};
use super::own_disks::OwnDisks;
use crate::backend::Key;
use crate::pace::Allowance;
use crate::protocol::Session;
use offshoot_fleet::is_among;
use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A host with this tag may go at any time. The others are *steady*.
const SPOT_TAG: &str = "spot";
/// The load of a host that has an engine for each core.
const FULL_LOAD: u128 = 1_000_000;
/// How long a host that was cleared for a large engine is the last choice for that run's others.
const KEPT_TIME: Duration = Duration::from_secs(600);
/// How long a host on which a run has lost an engine comes after the others, for that run.
const SHUNNED_TIME: Duration = Duration::from_secs(600);
const PROGRAMS_REMEMBERED_MAX: usize = 64;

/// What a host says that it has.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub name: String,
    pub tags: Vec<String>,
    pub os: String,
    /// A host of an earlier release says none, and is then told that its version differs.
    #[serde(default)]
    pub arch: String,
    pub amounts: Amounts,
    /// It gives engines file systems of their own.
    #[serde(default)]
    pub has_own_disks: bool,
}

/// Engines, cores, bytes of memory, bytes of disk, and GPUs.
pub(crate) type Amounts = [u64; 5];
const CPUS: usize = 1;
const DISK: usize = 3;
const GPUS: usize = 4;

fn sum(one: Amounts, other: Amounts) -> Amounts {
    std::array::from_fn(|index| one[index].saturating_add(other[index]))
}

fn less(one: Amounts, other: Amounts) -> Amounts {
    std::array::from_fn(|index| one[index].saturating_sub(other[index]))
}

impl Offer {
    pub fn is_spot(&self) -> bool {
        self.tags.iter().any(|tag| tag == SPOT_TAG)
    }

    pub fn set_disk(&mut self, bytes: u64) {
        self.amounts[DISK] = bytes;
    }

    /// How many of its GPUs such an engine gets. A tag alone also suits a host that gives out none.
    pub fn gpus_for(&self, needs: &Needs) -> u64 {
        needs.gpus.unwrap_or(needs.gpu_count().min(self.amounts[GPUS]))
    }

    fn taken_by(&self, needs: &Needs) -> Amounts {
        [Some(1), needs.cpus, needs.memory, needs.disk, Some(self.gpus_for(needs))].map(Option::unwrap_or_default)
    }

    /// Whether the engine would fit if nothing else ran here.
    pub fn suits(&self, needs: &Needs) -> bool {
        needs.tags.iter().all(|tag| self.tags.contains(tag))
            && needs.os.as_ref().is_none_or(|os| *os == self.os)
            && needs.arch.as_ref().is_none_or(|arch| *arch == self.arch)
            && self.has_room(needs, Amounts::default())
    }

    /// Whether an engine like `other` takes some of what `needs` lacks.
    fn is_in_the_way(&self, other: &Needs, needs: &Needs, taken: Amounts) -> bool {
        let (freed, wanted) = (self.taken_by(other), self.taken_by(needs));
        let is_short = |index: usize| sum(taken, wanted)[index] > self.amounts[index];
        (0..wanted.len()).any(|index| freed[index] > 0 && wanted[index] > 0 && is_short(index))
    }

    fn has_room(&self, needs: &Needs, taken: Amounts) -> bool {
        let wanted = self.taken_by(needs);
        (0..wanted.len()).all(|index| wanted[index] == 0 || sum(wanted, taken)[index] <= self.amounts[index])
    }
}

pub(super) struct Machine {
    pub offer: Offer,
    pub health: Health,
    engines: BTreeMap<Key, Needs>,
    pub used: Amounts,
    pub own_disks: OwnDisks,
    /// Those that their runs can give back between items.
    offered: BTreeSet<Key>,
    pub starts: Allowance,
    /// The GPUs that are shared, with what each engine has of them. Each counts once in `used`.
    shared_gpus: Vec<BTreeMap<Key, u64>>,
    /// The kind of engine that a run had it cleared for, and until when that counts.
    kept_for: BTreeMap<Session, (Needs, Duration)>,
    /// When each run last lost an engine here.
    lost_at: BTreeMap<Session, Duration>,
    /// Those that it has run, the latest first.
    programs: Vec<u64>,
}

impl Machine {
    pub fn new(offer: Offer) -> Self {
        let (health, engines, used, shared_gpus, kept_for, lost_at) = Default::default();
        let (offered, starts, own_disks) = Default::default();
        Self {
            offer,
            offered,
            starts,
            own_disks,
            programs: Vec::new(),
            health,
            engines,
            used,
            shared_gpus,
            kept_for,
            lost_at,
        }
    }

    pub fn engines(&self) -> impl Iterator<Item = Key> {
        self.engines.keys().copied()
    }

    pub fn add(&mut self, key: Key, needs: Needs, gpu_sharers: &[Key]) {
        self.used = sum(self.used, self.offer.taken_by(&needs));
        if let Some(device) = self.shared_gpus.iter_mut().find(|it| gpu_sharers.iter().any(|key| it.contains_key(key)))
        {
            device.insert(key, needs.gpu_share());
            self.used[GPUS] -= 1;
        } else if needs.gpu_share() < Needs::WHOLE_GPU {
            self.shared_gpus.push([(key, needs.gpu_share())].into());
        }
        self.engines.insert(key, needs);
    }

    /// Gives an engine that has just been added a file system of its own, if there is room for that.
    pub fn offer_own_disk(&mut self, key: Key) -> bool {
        let disk = self.engines[&key].disk.unwrap_or_default();
        let free_bytes = self.offer.amounts[DISK].saturating_sub(self.used[DISK].saturating_sub(disk));
        if self.offer.has_own_disks && self.own_disks.have_room_for(disk, free_bytes) {
            self.count_own_disk(key);
        }
        self.own_disks.has(key)
    }

    fn count_own_disk(&mut self, key: Key) {
        let taken = self.own_disks.add(key, self.engines[&key].disk.unwrap_or_default());
        self.used[DISK] = self.used[DISK].saturating_add(taken);
    }

    pub fn has(&self, key: Key) -> bool {
        self.engines.contains_key(&key)
    }

    pub fn note_program(&mut self, program: u64) {
        self.programs.retain(|&other| other != program);
        self.programs.insert(0, program);
        self.programs.truncate(PROGRAMS_REMEMBERED_MAX);
    }

    pub fn note_offer(&mut self, key: Key) {
        self.offered.insert(key);
    }

    /// The offered engines that stand in the way, if their going would make room.
    fn offers_to_clear(&self, needs: &Needs) -> Option<BTreeSet<Key>> {
        let mut rest = Self::new(self.offer.clone());
        rest.own_disks = OwnDisks::new(self.own_disks.unoffered_bytes);
        for (&key, kind) in self.engines.iter().filter(|(key, _)| !self.offered.contains(key)) {
            let device = self.shared_gpus.iter().find(|sharers| sharers.contains_key(&key));
            rest.add(key, kind.clone(), &Vec::from_iter(device.into_iter().flat_map(BTreeMap::keys).copied()));
            if self.own_disks.has(key) {
                rest.count_own_disk(key);
            }
        }
        let is_in_the_way = |key: &Key| self.offer.is_in_the_way(&self.engines[key], needs, self.used);
        rest.has_room(needs, rest.used).then(|| self.offered.iter().copied().filter(is_in_the_way).collect())
    }

    /// The engines that take some of what `needs` lacks. If the room is only being kept for another, any engine's end
    /// brings its turn nearer.
    fn holders(&self, needs: &Needs) -> impl Iterator<Item = Key> {
        let is_kept = self.has_room(needs, self.used);
        let holds = move |other| is_kept || self.offer.is_in_the_way(other, needs, self.used);
        self.engines.iter().filter(move |(_, other)| holds(other)).map(|(&key, _)| key)
    }

    /// It counts no further than `enough`, and no GPU that is partly taken.
    fn room_for(&self, needs: &Needs, enough: usize) -> usize {
        let taken = std::iter::successors(Some(self.used), |&taken| Some(sum(taken, self.offer.taken_by(needs))));
        taken.take(enough).take_while(|&taken| self.offer.has_room(needs, taken)).count()
    }

    pub fn remove(&mut self, key: Key) {
        self.offered.remove(&key);
        let freed = self.engines.remove(&key).map(|needs| self.offer.taken_by(&needs));
        self.used = less(self.used, freed.unwrap_or_default());
        self.used[DISK] = self.used[DISK].saturating_sub(self.own_disks.remove(key));
        let is_still_used = self.shared_gpus.iter_mut().any(|it| it.remove(&key).is_some() && !it.is_empty());
        self.used[GPUS] += u64::from(is_still_used);
        self.shared_gpus.retain(|sharers| !sharers.is_empty());
    }

    /// The fullest that has room for its share.
    fn shared_gpu_for(&self, needs: &Needs) -> Option<&BTreeMap<Key, u64>> {
        let taken = |device: &&BTreeMap<Key, u64>| device.values().sum::<u64>();
        self.shared_gpus.iter().rev().filter(|it| taken(it) + needs.gpu_share() <= Needs::WHOLE_GPU).max_by_key(taken)
    }

    pub fn gpu_sharers_for(&self, needs: &Needs) -> Vec<Key> {
        self.shared_gpu_for(needs).into_iter().flat_map(BTreeMap::keys).copied().collect()
    }

    fn has_room(&self, needs: &Needs, mut taken: Amounts) -> bool {
        taken[GPUS] -= u64::from(self.shared_gpu_for(needs).is_some());
        self.offer.has_room(needs, taken)
    }

    fn has_room_without(&self, key: Key, needs: &Needs) -> bool {
        let mut taken = less(self.used, self.offer.taken_by(&self.engines[&key]));
        let device = self.shared_gpus.iter().find(|sharers| sharers.contains_key(&key));
        let others: u64 = device.into_iter().flatten().filter(|(it, _)| **it != key).map(|(_, share)| share).sum();
        taken[GPUS] += u64::from(others > 0 && others + needs.gpu_share() > Needs::WHOLE_GPU);
        self.offer.has_room(needs, taken)
    }

    pub fn keep_for(&mut self, now: Duration, session: Session, needs: &Needs) {
        self.kept_for.retain(|_, (_, until)| now < *until);
        self.kept_for.insert(session, (needs.clone(), now + KEPT_TIME));
    }

    pub fn shun(&mut self, now: Duration, session: Session) {
        self.lost_at.retain(|_, at| now < *at + SHUNNED_TIME);
        self.lost_at.insert(session, now);
    }

    /// The least goes first. GPU hosts are kept for GPU work, and engines are spread by the hosts' cores.
    /// One that may go on a steady host does, while that has a core for it.
    fn cost(&self, now: Duration, session: Session, needs: &Needs) -> impl Ord + use<> {
        let kept = self.kept_for.get(&session).is_some_and(|(kind, until)| kind != needs && now < *until);
        let wasteful = self.offer.amounts[GPUS] > 0 && self.offer.gpus_for(needs) == 0;
        let [engines, cpus, ..] = self.used;
        let load = (u128::from(engines.max(cpus)) + 1) * FULL_LOAD / u128::from(self.offer.amounts[CPUS].max(1));
        let lost_at = self.lost_at.get(&session).copied().filter(|&at| now < at + SHUNNED_TIME);
        (
            self.health.trust_for(now, Some(session)),
            kept,
            wasteful,
            lost_at,
            self.offer.is_spot() || load > FULL_LOAD,
            load,
        )
    }
}

/// The hosts that take engines, each with its number.
pub(super) struct Fleet<'a> {
    pub now: Duration,
    pub hosts: Vec<(u64, &'a Machine)>,
    /// Among equals, a host that has run this is chosen, since its store may have the files.
    pub program: Option<u64>,
}

pub(super) enum Choice {
    Host(u64),
    /// This many would do, once some of the engines among these have ended.
    Full(usize, Needs),
    /// Those that have room are short of processor time.
    Busy,
    Unsuited,
}

impl Fleet<'_> {
    fn suiting(&self, needs: &Needs) -> Vec<(u64, &Machine)> {
        self.suiting_for(None, needs)
    }

    /// Failing hosts count only if there is no other.
    fn suiting_for(&self, session: Option<Session>, needs: &Needs) -> Vec<(u64, &Machine)> {
        let mut hosts: Vec<_> = self.hosts.iter().copied().filter(|(_, machine)| machine.offer.suits(needs)).collect();
        let works = |(_, machine): &(u64, &Machine)| machine.health.trust_for(self.now, session) < Trust::Failing;
        if hosts.iter().any(works) {
            hosts.retain(works);
        }
        hosts
    }

    /// `passed_over` each keep a reservation on the host that they are likeliest to get, so that small engines can't
    /// starve them.
    pub fn place(&self, session: Session, needs: &Needs, passed_over: &[Needs]) -> Choice {
        let mut reserved = BTreeMap::new();
        for needs in passed_over {
            let suiting = self.suiting(needs);
            let is_full = !suiting.iter().any(|(_, machine)| machine.has_room(needs, machine.used));
            if let Some((id, machine)) = is_full.then(|| self.likeliest(needs)).flatten() {
                reserve(&mut reserved, id, machine, needs);
            }
        }
        if let Some((id, machine)) = self.roomiest(session, needs, &reserved, None) {
            return if machine.starts.is_spent() { Choice::Busy } else { Choice::Host(id) };
        }
        match &self.suiting_for(Some(session), needs)[..] {
            [] => Choice::Unsuited,
            full => Choice::Full(full.len(), rivals(full, needs)),
        }
    }

    /// Where room is kept for an engine that fits nowhere. A pool's first engine may stay for as long as its run.
    fn likeliest(&self, needs: &Needs) -> Option<(u64, &Machine)> {
        let cost = |machine: &Machine| machine.cost(self.now, Session(0), needs);
        self.suiting(needs).into_iter().min_by_key(|(_, it)| (it.offers_to_clear(needs).is_none(), cost(it)))
    }

    pub fn offers_in_kept_room(&self, needs: &Needs) -> Option<BTreeSet<Key>> {
        self.likeliest(needs)?.1.offers_to_clear(needs)
    }

    pub fn room_for(&self, needs: &Needs, enough: usize) -> usize {
        let mut room = 0;
        for (_, machine) in self.suiting(needs) {
            room += machine.room_for(needs, enough - room);
        }
        room
    }

    fn roomiest(
        &self,
        session: Session,
        needs: &Needs,
        reserved: &BTreeMap<u64, Amounts>,
        except: Option<u64>,
    ) -> Option<(u64, &Machine)> {
        let roomy = self.suiting_for(Some(session), needs).into_iter().filter(|&(id, machine)| {
            let taken = sum(machine.used, reserved.get(&id).copied().unwrap_or_default());
            Some(id) != except && machine.has_room(needs, taken)
        });
        let is_new = |machine: &Machine| !self.program.is_some_and(|program| machine.programs.contains(&program));
        roomy.min_by_key(|(_, machine)| {
            (machine.starts.is_spent(), machine.cost(self.now, session, needs), is_new(machine))
        })
    }

    pub fn holders(&self, needs: &Needs) -> BTreeSet<Key> {
        self.suiting(needs).into_iter().flat_map(|(_, machine)| machine.holders(needs)).collect()
    }

    /// Room is kept only for an essential request, and on one host. Elsewhere one engine's end must be enough.
    pub fn worth_ending(&self, needs: &Needs, is_essential: bool) -> BTreeSet<Key> {
        let kept = self.likeliest(needs).filter(|_| is_essential).map(|(id, _)| id);
        let mut engines = BTreeSet::new();
        for (id, machine) in self.suiting(needs) {
            engines
                .extend(machine.holders(needs).filter(|&key| kept == Some(id) || machine.has_room_without(key, needs)));
        }
        engines
    }

    pub fn each_would_make_room(&self, needs: &Needs) -> Option<BTreeSet<Key>> {
        let mut engines = BTreeSet::new();
        for (_, machine) in self.suiting(needs) {
            if machine.has_room(needs, machine.used) {
                return None;
            }
            engines.extend(machine.engines().filter(|&key| machine.has_room_without(key, needs)));
        }
        Some(engines)
    }

    /// The host on which the fewest of the run's engines need to go elsewhere to make room, and those engines.
    pub fn clearing(&self, session: Session, needs: &Needs) -> Option<(u64, Vec<Key>)> {
        let clear = |(id, machine): (u64, &Machine)| {
            let (mut used, mut reserved, mut moved) = (machine.used, BTreeMap::new(), Vec::new());
            let own = machine.engines.iter().rev().filter(|(key, kind)| key.session == session && *kind != needs);
            for (&key, kind) in own {
                if machine.offer.has_room(needs, used) {
                    break;
                }
                let helps = machine.offer.is_in_the_way(kind, needs, used);
                if let Some((other, host)) = self.roomiest(session, kind, &reserved, Some(id)).filter(|_| helps) {
                    reserve(&mut reserved, other, host, kind);
                    used = less(used, machine.offer.taken_by(kind));
                    moved.push(key);
                }
            }
            machine.offer.has_room(needs, used).then_some((id, moved))
        };
        self.suiting(needs).into_iter().filter_map(clear).min_by_key(|(_, moved)| moved.len())
    }
}

fn reserve(reserved: &mut BTreeMap<u64, Amounts>, id: u64, machine: &Machine, needs: &Needs) {
    let amounts = reserved.entry(id).or_default();
    *amounts = sum(*amounts, machine.offer.taken_by(needs));
}

/// The narrowest description that covers the engines in the way.
fn rivals(full: &[(u64, &Machine)], needs: &Needs) -> Needs {
    let but_gpus = Needs { gpus: Some(0), ..needs.clone() };
    let lacks_only_gpus = full.iter().all(|(_, machine)| machine.offer.has_room(&but_gpus, machine.used));
    let in_the_way = full.iter().flat_map(|(_, machine)| {
        machine.engines.values().filter(|other| !lacks_only_gpus || machine.offer.gpus_for(other) > 0)
    });
    let in_the_way: Vec<_> = in_the_way.collect();
    let with_gpus = Needs { gpus: Some(1), ..Needs::default() };
    let alike = Needs { tags: needs.tags.clone(), os: needs.os.clone(), arch: needs.arch.clone(), ..Needs::default() };
    let covers = |among: &Needs| is_among(needs, among) && in_the_way.iter().all(|other| is_among(other, among));
    [with_gpus, alike].into_iter().find(covers).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machine(tags: &[&str], cpus: u64, gpus: u64, running: &[Needs]) -> Machine {
        let tags = tags.iter().map(|tag| tag.to_string()).collect();
        let mut machine =
            Machine::new(Offer { tags, os: "linux".into(), amounts: [8, cpus, 100, 100, gpus], ..Offer::default() });
        for (engine, needs) in (0..).zip(running) {
            machine.add(Key { session: Session(0), engine }, needs.clone(), &machine.gpu_sharers_for(needs));
        }
        machine
    }

    fn outcome(machines: &[Machine], needs: &Needs, passed_over: &[Needs]) -> String {
        match fleet(machines).place(Session(0), needs, passed_over) {
            Choice::Host(id) => format!("host {id}"),
            Choice::Full(_, among) => format!("behind {among}"),
            Choice::Busy => "busy".into(),
            Choice::Unsuited => "unsuited".into(),
        }
    }

    fn fleet(machines: &[Machine]) -> Fleet<'_> {
        Fleet { now: Duration::ZERO, hosts: (0..).zip(machines).collect(), program: None }
    }

    fn cpus(count: u64) -> Needs {
        Needs { cpus: Some(count), ..Needs::default() }
    }

    #[test]
    fn a_host_reserves_what_an_engines_own_file_system_takes() {
        let disk = |mib: u64| Needs { disk: Some(mib << 20), ..Needs::default() };
        let amounts = [8, 8, 100, 12 << 30, 0];
        for (has_own_disks, has_room) in [(false, true), (true, false)] {
            let mut host = Machine::new(Offer { amounts, has_own_disks, ..Offer::default() });
            for key in (0..6).map(|engine| Key { session: Session(0), engine }) {
                host.add(key, disk(10), &[]);
                assert_eq!(host.offer_own_disk(key), has_own_disks);
            }
            assert_eq!(host.offer.has_room(&disk(8 << 10), host.used), has_room);
            assert!(host.offer.suits(&disk(12 << 10)));
        }
    }

    #[test]
    fn small_engines_go_without_file_systems_once_those_would_take_the_spared_room() {
        for (offered_gib, unoffered_gib, own_disks) in [(2, 0, 0), (12, 0, 7), (2, 10, 7), (2, 500, 100)] {
            let amounts = [200, 8, 100, offered_gib << 30, 0];
            let mut host = Machine::new(Offer { amounts, has_own_disks: true, ..Offer::default() });
            host.own_disks = OwnDisks::new(unoffered_gib << 30);
            let keys = (0..100).map(|engine| Key { session: Session(0), engine });
            let small = Needs { disk: Some(10 << 20), ..Needs::default() };
            let start = |&key: &Key| {
                assert!(host.has_room(&small, host.used));
                host.add(key, small.clone(), &[]);
                host.offer_own_disk(key)
            };
            assert_eq!(keys.clone().filter(start).count(), own_disks);
            keys.for_each(|key| host.remove(key));
            assert_eq!(host.used, Amounts::default());
        }
    }

    #[test]
    fn a_host_that_has_run_the_program_is_preferred_unless_it_is_busier() {
        for (running, chosen) in [(vec![], 1), (vec![Needs::default()], 0)] {
            let mut machines = [machine(&[], 4, 0, &[]), machine(&[], 4, 0, &running)];
            machines[1].note_program(7);
            let choice = Fleet { program: Some(7), ..fleet(&machines) }.place(Session(0), &Needs::default(), &[]);
            assert!(matches!(choice, Choice::Host(id) if id == chosen));
        }
    }

    #[test]
    fn an_engine_goes_on_a_spot_host_only_if_it_asks_to_or_no_steady_one_has_a_core() {
        let (any, spot) = (Needs::default(), Needs { tags: vec!["spot".into()], ..Needs::default() });
        for (running, needs, chosen) in [(0, &any, 1), (1, &any, 1), (2, &any, 0), (0, &spot, 0)] {
            let machines = [machine(&["spot"], 64, 0, &[]), machine(&[], 2, 0, &vec![any.clone(); running])];
            assert_eq!(outcome(&machines, needs, &[]), format!("host {chosen}"), "{needs} beside {running}");
        }
    }

    #[test]
    fn parts_of_a_gpu_fit_only_within_one_device() {
        let part = |thousandths| Needs { gpus: Some(1), gpu_thousandths: Some(thousandths), ..Needs::default() };
        let mut host = machine(&[], 4, 2, &[part(600), part(600), part(400)]);
        assert_eq!([400, 600, 1000].map(|it| host.has_room(&part(it), host.used)), [true, false, false]);
        let keys = Vec::from_iter(host.engines());
        let used = keys.into_iter().map(|key| (host.remove(key), host.used[GPUS]).1);
        assert_eq!(Vec::from_iter(used), [2, 1, 0]);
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
            assert_eq!(outcome(&machines, &impossible, &[]), "unsuited");
        }
    }

    #[test]
    fn the_gpu_tag_takes_a_device_unless_it_says_otherwise() {
        let tagged = Needs { tags: vec!["gpu".into()], ..Needs::default() };
        let machines = [machine(&["gpu"], 4, 1, std::slice::from_ref(&tagged))];
        assert_eq!(outcome(&machines, &tagged, &[]), "behind engine(gpus: 1)");
        assert_eq!(outcome(&machines, &Needs { gpus: Some(0), ..tagged.clone() }, &[]), "host 0");
        assert_eq!(outcome(&[machine(&["gpu"], 4, 0, std::slice::from_ref(&tagged))], &tagged, &[]), "host 0");
    }

    #[test]
    fn a_failing_host_gets_engines_only_if_no_other_would_do() {
        let mut machines = [machine(&["only"], 4, 0, &[]), machine(&[], 4, 0, &[cpus(3)])];
        let key = Key { session: Session(0), engine: 9 };
        machines[0].health.launched(key, Duration::ZERO);
        machines[0].health.ended(Duration::ZERO, key);
        assert_eq!([cpus(1), cpus(2)].map(|needs| outcome(&machines, &needs, &[])), ["host 1", "behind engine()"]);
        assert_eq!(outcome(&machines, &Needs { tags: vec!["only".into()], ..cpus(1) }, &[]), "host 0");
    }

    #[test]
    fn a_run_avoids_the_host_on_which_it_last_lost_an_engine() {
        let mut machines = [machine(&[], 8, 0, &[]), machine(&[], 2, 0, &[])];
        machines[0].shun(Duration::ZERO, Session(1));
        assert_eq!(outcome(&machines, &cpus(1), &[]), "host 0");
        machines[0].shun(Duration::ZERO, Session(0));
        assert_eq!([cpus(1), cpus(4)].map(|needs| outcome(&machines, &needs, &[])), ["host 1", "host 0"]);
        machines[1].shun(Duration::from_secs(1), Session(0));
        assert_eq!(outcome(&machines, &cpus(1), &[]), "host 0");
    }

    #[test]
    fn only_engines_that_take_what_is_lacking_on_a_suitable_host_hold_it() {
        let machines = [machine(&[], 8, 0, &[Needs::default(), cpus(1)]), machine(&[], 2, 0, &[cpus(1)])];
        assert_eq!(fleet(&machines).holders(&cpus(8)), [Key { session: Session(0), engine: 1 }].into());
    }

    #[test]
    fn only_an_engine_that_is_large_enough_makes_room_by_itself() {
        let machines = [machine(&[], 4, 0, &[cpus(1), cpus(3)])];
        let engines =
            |needs| Some(Vec::from_iter(fleet(&machines).each_would_make_room(&needs)?.iter().map(|it| it.engine)));
        assert_eq!([cpus(1), cpus(2), cpus(4)].map(engines), [Some(vec![0, 1]), Some(vec![1]), Some(vec![])]);
        assert_eq!(engines(Needs::default()), None);
    }

    #[test]
    fn an_engine_is_worth_ending_only_if_its_room_would_not_go_straight_back() {
        let machines = [machine(&[], 4, 0, &[cpus(1), cpus(3)])];
        let engines =
            |is_essential| fleet(&machines).worth_ending(&cpus(2), is_essential).into_iter().map(|it| it.engine);
        assert_eq!([true, false].map(engines).map(Vec::from_iter), [vec![0, 1], vec![1]]);
    }

    #[test]
    fn a_host_that_has_failed_one_run_still_serves_another_that_has_no_room_elsewhere() {
        let mut machines = [machine(&[], 4, 0, &[]), machine(&[], 4, 0, &[cpus(3)])];
        let key = Key { session: Session(1), engine: 9 };
        machines[0].health.launched(key, Duration::ZERO);
        machines[0].health.ended(Duration::ZERO, key);
        machines[0].health.launched(key, Duration::ZERO);
        assert_eq!([cpus(1), cpus(2)].map(|needs| outcome(&machines, &needs, &[])), ["host 1", "host 0"]);
    }

    #[test]
    fn a_host_is_cleared_only_of_what_is_in_the_way_and_fits_elsewhere() {
        let mut machines = [machine(&[], 6, 0, &[cpus(1), Needs::default()]), machine(&[], 2, 0, &[])];
        let small = Key { session: Session(0), engine: 0 };
        assert_eq!(fleet(&machines).clearing(Session(0), &cpus(6)), Some((0, vec![small])));
        assert_eq!(fleet(&machines).clearing(Session(1), &cpus(6)), None);
        assert_eq!(fleet(&machines[..1]).clearing(Session(0), &cpus(6)), None);
        machines[0].remove(small);
        assert_eq!(outcome(&machines, &cpus(1), &[]), "host 0");
        machines[0].keep_for(Duration::ZERO, Session(0), &cpus(6));
        assert_eq!(outcome(&machines, &cpus(1), &[]), "host 1");
    }

    #[test]
    fn room_is_kept_where_pools_can_clear_it_and_not_beside_a_first_engine() {
        let third = Needs { gpus: Some(1), gpu_thousandths: Some(300), ..Needs::default() };
        for (small, large) in [(cpus(2), cpus(5)), (third, Needs { gpus: Some(1), ..Needs::default() })] {
            let mut machines =
                [machine(&[], 6, 1, std::slice::from_ref(&small)), machine(&[], 6, 1, &[small.clone(), small.clone()])];
            let offered = BTreeSet::from_iter(machines[1].engines());
            offered.iter().for_each(|&key| machines[1].note_offer(key));
            assert_eq!(fleet(&machines).offers_in_kept_room(&large), Some(offered));
            assert_eq!(fleet(&machines).likeliest(&large).map(|(id, _)| id), Some(1));
            assert_eq!(fleet(&machines[..1]).offers_in_kept_room(&large), None);
        }
    }

    #[test]
    fn a_host_that_is_short_of_processor_time_gets_no_engine() {
        let mut machines = [machine(&[], 4, 0, &[]), machine(&[], 4, 0, &[cpus(3)])];
        machines[0].starts.limit = Some(0);
        assert_eq!([cpus(1), cpus(2)].map(|needs| outcome(&machines, &needs, &[])), ["host 1", "busy"]);
    }

    #[test]
    fn small_engines_leave_room_for_a_large_one_that_waits() {
        let machines = [machine(&[], 4, 0, &[cpus(1)])];
        assert_eq!(outcome(&machines, &cpus(1), &[]), "host 0");
        assert_eq!(outcome(&machines, &cpus(1), &[cpus(4)]), "behind engine()");
        assert_eq!(outcome(&machines, &Needs::default(), &[cpus(4)]), "host 0");
    }
}
