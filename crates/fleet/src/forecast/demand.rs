//! Adds up the engines that subgraphs need.

use super::SiteId;
use std::collections::BTreeMap;

/// No more than this are asked for ahead, since a forecast can be too high.
pub(super) const ENGINES_MAX: u64 = 2048;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Pool {
    pub site: SiteId,
    pub size: u64,
    pub slots: u64,
    /// It then has its whole size, however few use it at first.
    pub is_named: bool,
}

/// What the subgraphs on one engine need at once.
#[derive(Default)]
pub(super) struct Demand {
    engines: BTreeMap<SiteId, u64>,
    /// What each item that runs in a pool needs in turn. All the items on one engine share the pool.
    pools: BTreeMap<Pool, Vec<Demand>>,
}

impl Demand {
    pub fn add_engine(&mut self, site: SiteId, inner: Demand) {
        *self.engines.entry(site).or_default() += 1;
        self.add(inner.fill_pools());
    }

    pub fn add_pool_item(&mut self, pool: Pool, inner: Demand) {
        self.pools.entry(pool).or_default().push(inner);
    }

    pub fn total(self) -> Vec<(SiteId, u32)> {
        let engines = self.fill_pools().engines;
        let sum = engines.values().sum::<u64>().max(ENGINES_MAX);
        // What rounding takes from one goes to the next.
        let mut rest = 0;
        let scaled = |(site, count)| {
            let share = count * ENGINES_MAX + rest;
            rest = share % sum;
            (site, (share / sum) as u32)
        };
        engines.into_iter().map(scaled).collect()
    }

    fn add(&mut self, other: Demand) {
        for (site, count) in other.engines {
            *self.engines.entry(site).or_default() += count;
        }
        for (pool, items) in other.pools {
            self.pools.entry(pool).or_default().extend(items);
        }
    }

    /// Turns pools into the engines that they grow to.
    fn fill_pools(mut self) -> Self {
        for (pool, items) in std::mem::take(&mut self.pools) {
            let mut items = items.into_iter();
            let wanted = if pool.is_named { ENGINES_MAX } else { (items.len() as u64).div_ceil(pool.slots) };
            for _ in 0..pool.size.min(wanted) {
                let mut engine = Demand::default();
                items.by_ref().take(pool.slots as usize).for_each(|item| engine.add(item));
                self.add_engine(pool.site, engine);
            }
        }
        self
    }
}
