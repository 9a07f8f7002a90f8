//! Pools: engines that the items of an `each` share.

use super::Purpose;
use crate::agenda::Errand;
use crate::message::ToRoot;
use crate::plan::{Contents, PlanId};
use crate::run::{NodeId, Parent};
use crate::{Engine, EngineId, MoveReason, Time};
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet};

slotmap::new_key_type! {
    pub(crate) struct PoolId;
}

/// How long all of a pool's engines stand still before an item is made to give way.
const PREEMPT_PATIENCE: Time = Time::from_secs(5);

/// How long a pool may be needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Tenure {
    /// This engine is in a pool itself, and may be given more items.
    Engine,
    /// Until the outermost `each` around it here has finished. If `innermost` too, each item uses the pool once.
    Each { node: NodeId, innermost: bool },
    /// Its `each` is on another engine, which gave this one a single item.
    Item,
}

#[derive(Debug, Default)]
struct Member {
    running: Vec<NodeId>,
    /// The pool's count of items when it was last given one.
    used: usize,
    /// It takes no more items, and is let go once they have moved.
    leaving: bool,
}

#[derive(Debug)]
pub(super) struct Pool {
    /// Its place in the program: the plan that this engine was given, and the steps from there. Its users then differ
    /// only in their item numbers, so none waits for another's output.
    step: (PlanId, Vec<usize>),
    tenure: Tenure,
    needs: Needs,
    size: usize,
    slots: usize,
    members: BTreeMap<EngineId, Member>,
    /// By their item numbers, so the most urgent is first.
    waiting: BTreeSet<(Vec<u64>, NodeId)>,
    /// Each with whether it is optional.
    wants: Vec<(u64, bool)>,
    /// How many items have come, and the most that their `each` runs at once.
    items: usize,
    width: usize,
    /// When it last gave an item a slot.
    placed_at: Time,
    queued: bool,
    /// How many of its engines have run short of disk.
    short_members: usize,
}

impl Pool {
    fn staying(&self) -> impl Iterator<Item = (&EngineId, &Member)> {
        self.members.iter().filter(|(_, member)| !member.leaving)
    }

    /// The least busy member that has a free slot. Equals take turns.
    fn free_member(&self) -> Option<EngineId> {
        let (&engine, member) = self.staying().min_by_key(|(_, member)| (member.running.len(), member.used))?;
        (member.running.len() < self.slots).then_some(engine)
    }

    fn running(&self) -> impl Iterator<Item = NodeId> {
        self.members.values().flat_map(|member| member.running.iter().copied())
    }
}

impl Engine {
    pub(crate) fn pool_for(&mut self, id: NodeId, needs: Needs, size: usize, slots: usize) -> PoolId {
        let node = &self.nodes[id];
        let (mut tenure, mut width) = (Tenure::Item, 1_usize);
        let mut steps = vec![node.index];
        for frame in self.ancestry(node.frame) {
            if let Parent::Scope { node, .. } | Parent::Item { node, .. } = self.frames[frame].parent {
                steps.push(self.nodes[node].index);
            }
            match &self.frames[frame].parent {
                &Parent::Item { node, .. } => {
                    tenure = Tenure::Each { node, innermost: tenure == Tenure::Item };
                    width = width.saturating_mul(self.width_of(node) as usize);
                }
                Parent::Owner(hosted) if hosted.pooled => tenure = Tenure::Engine,
                _ => {}
            }
        }
        let step = (self.frames[self.frames[node.frame].top].plan_id, steps);
        let same = |pool: &Pool| (&pool.step, pool.tenure, &pool.needs) == (&step, tenure, &needs);
        let found = self.family.pools.iter().find(|(_, pool)| same(pool)).map(|(id, _)| id);
        let id = found.unwrap_or_else(|| {
            let (members, waiting, wants, items, placed_at, queued, short_members) = Default::default();
            self.family.pools.insert(Pool {
                step,
                tenure,
                needs,
                size,
                slots,
                members,
                waiting,
                wants,
                items,
                width,
                placed_at,
                queued,
                short_members,
            })
        });
        let pool = &mut self.family.pools[id];
        (pool.size, pool.slots, pool.items) = (size, slots, pool.items + 1);
        id
    }

    /// Whether an item that waits in the pool waits for other items, and not for an engine.
    pub(crate) fn is_pool_full(&self, id: PoolId) -> bool {
        let pool = &self.family.pools[id];
        pool.staying().next().is_some() && pool.free_member().is_none()
    }

    /// The scope that a pool's engine has been running longest.
    pub(super) fn oldest_on(&self, engine: EngineId) -> Option<NodeId> {
        let Purpose::Pool(pool) = self.family.children.get(&engine)?.purpose else { return None };
        self.family.pools[pool].members[&engine].running.first().copied()
    }

    /// Capacity is short, so pools let go of the engines that they aren't using.
    pub(super) fn shed_idle_members(&mut self) {
        let pools = self.family.pools.values_mut().filter(|pool| pool.waiting.is_empty());
        let idle = pools.flat_map(|pool| pool.members.extract_if(.., |_, member| member.running.is_empty()));
        let idle: Vec<EngineId> = idle.map(|(engine, _)| engine).collect();
        idle.into_iter().for_each(|engine| self.release_child(engine));
    }

    fn review_pool(&mut self, id: PoolId) {
        if !std::mem::replace(&mut self.family.pools[id].queued, true) {
            self.agenda.defer(Errand::Pool(id));
        }
    }

    fn pools_of(&self, each: NodeId) -> Vec<PoolId> {
        let held = |pool: &Pool| matches!(pool.tenure, Tenure::Each { node, .. } if node == each);
        self.family.pools.iter().filter(|(_, pool)| held(pool)).map(|(id, _)| id).collect()
    }

    /// An `each` that will start no more items may have engines to spare.
    pub(crate) fn review_pools(&mut self, each: NodeId) {
        self.pools_of(each).into_iter().for_each(|pool| self.review_pool(pool));
    }

    /// Lets go of the pools of an `each` that has no items left.
    pub(crate) fn release_pools(&mut self, each: NodeId) {
        if matches!(self.nodes[each].step().node.op, offshoot_graph::Op::Each { .. }) {
            self.pools_of(each).into_iter().for_each(|pool| self.remove_pool(pool));
        }
    }

    fn remove_pool(&mut self, id: PoolId) {
        let pool = self.family.pools.remove(id).expect("the pool exists");
        pool.wants.into_iter().for_each(|(want, _)| self.unwant(want));
        pool.members.into_keys().for_each(|engine| self.release_child(engine));
    }

    pub(super) fn wait_in_pool(&mut self, id: PoolId, scope: NodeId) {
        let items = self.item_numbers(scope);
        self.family.pools[id].waiting.insert((items, scope));
        self.review_pool(id);
    }

    pub(super) fn stop_waiting_in_pool(&mut self, id: PoolId, scope: NodeId) {
        let items = self.item_numbers(scope);
        self.family.pools[id].waiting.remove(&(items, scope));
        self.review_pool(id);
    }

    pub(super) fn join_pool(&mut self, id: PoolId, want: u64, engine: EngineId) {
        let pool = &mut self.family.pools[id];
        pool.wants.retain(|&(other, _)| other != want);
        pool.members.insert(engine, Member::default());
        self.review_pool(id);
    }

    /// Takes a lost engine out of its pool, and gives the scopes that it ran.
    pub(super) fn leave_pool(&mut self, id: PoolId, engine: EngineId) -> Vec<NodeId> {
        self.review_pool(id);
        self.family.pools[id].members.remove(&engine).expect("it is a member").running
    }

    pub(super) fn vacate_member(&mut self, id: PoolId, engine: EngineId) {
        self.family.pools[id].members.get_mut(&engine).expect("it is a member").leaving = true;
        self.review_pool(id);
    }

    /// Says whether the member may be replaced for being short of disk. A pool replaces its size in engines at most.
    pub(super) fn count_short_member(&mut self, id: PoolId) -> bool {
        let pool = &mut self.family.pools[id];
        pool.short_members += 1;
        pool.short_members <= pool.size
    }

    pub(super) fn free_pool_slot(&mut self, id: PoolId, engine: EngineId, scope: NodeId) {
        let member = self.family.pools[id].members.get_mut(&engine).expect("it is a member");
        let was_oldest = member.running.first() == Some(&scope);
        member.running.retain(|&other| other != scope);
        // Otherwise later items would go on waiting for a place that an earlier one seems about to free.
        if let Some(&next) = member.running.first().filter(|_| was_oldest) {
            self.tell_root(ToRoot::Advanced { engine, items: self.item_numbers(next) });
        }
        self.review_pool(id);
    }

    pub(crate) fn serve_pool(&mut self, id: PoolId) {
        let Some(pool) = self.family.pools.get_mut(id) else { return };
        pool.queued = false;
        // An engine takes long to come, so one is asked for with each new item, even if that finds a free slot.
        self.grow_pool(id);
        while let Some(engine) = self.family.pools[id].free_member() {
            if let Some(&scope) = self.stranded(id).first() {
                self.requeue(scope);
            }
            let pool = &mut self.family.pools[id];
            let Some((_, scope)) = pool.waiting.pop_first() else { break };
            let member = pool.members.get_mut(&engine).expect("it is a member");
            member.running.push(scope);
            (member.used, pool.placed_at) = (pool.items, self.now);
            self.start_job(scope, self.family.children[&engine].peer);
        }
        self.shrink_pool(id);
    }

    /// The scopes on leaving members that can be started again elsewhere.
    fn stranded(&self, id: PoolId) -> Vec<NodeId> {
        let leaving = self.family.pools[id].members.values().filter(|member| member.leaving);
        leaving.flat_map(|member| member.running.iter().copied()).filter(|&scope| self.may_restart(scope)).collect()
    }

    fn may_restart(&self, scope: NodeId) -> bool {
        !self.nodes[scope].step().contents.has(Contents::ONCE)
    }

    fn requeue(&mut self, scope: NodeId) {
        self.report_move(scope);
        self.find_host(scope);
    }

    /// Asks for engines while there are items to place, up to the pool's size. The run can't do without the first.
    fn grow_pool(&mut self, id: PoolId) {
        let stranded = self.stranded(id);
        let pool = &mut self.family.pools[id];
        let Some(scope) = pool.waiting.first().map(|&(_, scope)| scope).or(stranded.first().copied()) else { return };
        let staying = pool.staying().count();
        let mut essential =
            staying == 0 && !pool.waiting.is_empty() && pool.wants.iter().all(|&(_, optional)| optional);
        let free: usize = pool.staying().map(|(_, member)| pool.slots.saturating_sub(member.running.len())).sum();
        let placeless = (pool.waiting.len() + stranded.len()).saturating_sub(free);
        let foreseen = pool.items.min(pool.width).saturating_sub(staying);
        let goal = placeless.max(foreseen).min(pool.size.saturating_sub(staying));
        let replaced = pool.wants.pop_if(|_| essential);
        while self.family.pools[id].wants.len() < goal || essential {
            let optional = !std::mem::take(&mut essential);
            let want = self.want(scope, Purpose::Pool(id), self.family.pools[id].needs.clone(), optional);
            self.family.pools[id].wants.push((want, optional));
        }
        replaced.into_iter().for_each(|(want, _)| self.unwant(want));
    }

    fn shrink_pool(&mut self, id: PoolId) {
        let pool = &self.family.pools[id];
        let users = (pool.running().count() + pool.waiting.len()) as u64;
        let no_more_items = match pool.tenure {
            Tenure::Each { node, innermost: true } => self.last_items(node).is_some_and(|running| running <= users),
            Tenure::Item => true,
            Tenure::Each { .. } | Tenure::Engine => false,
        };
        if pool.tenure == Tenure::Item && users == 0 {
            return self.remove_pool(id);
        }
        let unneeded = pool.waiting.is_empty() && self.stranded(id).is_empty();
        let pool = &mut self.family.pools[id];
        // A request that the run can't do without must not outlive the item that made it so.
        let wants: Vec<_> =
            pool.wants.extract_if(.., |&mut (_, optional)| unneeded && (no_more_items || !optional)).collect();
        let idle =
            pool.members.extract_if(.., |_, member| member.running.is_empty() && (member.leaving || no_more_items));
        let idle: Vec<EngineId> = idle.map(|(engine, _)| engine).collect();
        wants.into_iter().for_each(|(want, _)| self.unwant(want));
        idle.into_iter().for_each(|engine| self.release_child(engine));
    }

    fn stands_still(&self, pool: &Pool) -> bool {
        let worked = pool.members.keys().map(|engine| self.family.children[engine].worked_at);
        self.now >= worked.fold(pool.placed_at, Time::max) + PREEMPT_PATIENCE.max(self.settings.lease)
    }

    /// Whether items wait for a pool whose engines are all taken, and do nothing.
    pub(crate) fn has_jammed_pool(&self) -> bool {
        self.family
            .pools
            .iter()
            .any(|(id, pool)| !pool.waiting.is_empty() && self.is_pool_full(id) && self.stands_still(pool))
    }

    /// Later items may hold every slot and be unable to finish, their output having no more room to wait its turn.
    /// Then the latest gives its slot to an earlier item that needs one.
    pub(super) fn preempt_pools(&mut self) {
        for id in self.family.pools.keys().collect::<Vec<_>>() {
            let pool = &self.family.pools[id];
            let Some((urgent, _)) = pool.waiting.first().filter(|_| self.stands_still(pool)) else {
                continue;
            };
            let running: Vec<(Vec<u64>, NodeId)> =
                pool.running().map(|scope| (self.item_numbers(scope), scope)).collect();
            if running.iter().all(|(items, _)| items > urgent)
                && let Some(&(_, latest)) = running.iter().filter(|&&(_, scope)| self.may_restart(scope)).max()
            {
                self.scope(latest).move_reason = MoveReason::GaveWay;
                self.requeue(latest);
            }
        }
    }
}
