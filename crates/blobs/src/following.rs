//! A member's side of a line: whom it asks, and when it gives that one up.

use crate::damaged;
use crate::exchange::{Exchange, Reply, Request, Wish};
use crate::lines::Member;
use bytes::Bytes;
use parking_lot::Mutex;
use std::io;
use std::time::{Duration, Instant};

/// A provider is passed over once it has said nothing for this long,
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// or has given nothing for this long.
const BARREN_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct Asker<'a> {
    pub exchange: &'a Exchange,
    pub snapshot: u64,
    pub is_wanted: &'a (dyn Fn() -> bool + Sync),
}

impl Asker<'_> {
    pub fn ask_root(&self, wish: Wish) -> io::Result<Reply> {
        self.exchange.ask_root(self.snapshot, wish, self.is_wanted)
    }
}

pub struct Follower<'a> {
    pub asker: Asker<'a>,
    member: Member,
    provider: Mutex<Option<Provider>>,
}

#[derive(Clone, Copy)]
struct Provider {
    member: Member,
    heard: Instant,
    helped: Instant,
}

impl<'a> Follower<'a> {
    pub fn join(asker: Asker<'a>, checkout: u64, lack: Option<u64>) -> io::Result<Self> {
        let member = asker.exchange.member(checkout, lack);
        let follower = Self { asker, member, provider: Mutex::default() };
        follower.ask_for_provider(None).map(|()| follower)
    }

    fn ask_for_provider(&self, useless: Option<u64>) -> io::Result<()> {
        let Reply::Provider(member) = self.asker.ask_root(Wish::Join(self.member, useless))? else { return damaged() };
        let (mut provider, now) = (self.provider.lock(), Instant::now());
        if provider.map(|it| it.member) != member {
            *provider = member.map(|member| Provider { member, heard: now, helped: now });
        }
        Ok(())
    }

    pub fn window(&self) -> usize {
        self.asker.exchange.window
    }

    fn provider(&self) -> Option<Provider> {
        *self.provider.lock()
    }

    /// `wish` takes the provider's checkout. Gives `None` if no member ahead can help.
    pub fn ask(&self, wish: impl Fn(u64) -> Wish) -> io::Result<Option<Vec<Bytes>>> {
        while let Some(Provider { member, .. }) = self.provider() {
            // One that has ended says nothing, but has told the root.
            let is_worth_waiting = || {
                let is_alive = |it: Provider| it.heard.elapsed() < SILENCE_MAX && it.helped.elapsed() < BARREN_MAX;
                self.ask_for_provider(None).is_ok()
                    && self.provider().is_some_and(|it| it.member == member && is_alive(it))
            };
            let request = Request { snapshot: self.asker.snapshot, wish: wish(member.checkout) };
            let (reply, now) = (self.asker.exchange.ask(member.peer, &request, &is_worth_waiting), Instant::now());
            self.provider.lock().iter_mut().filter(|_| reply.is_some()).for_each(|it| it.heard = now);
            match reply {
                Some(Reply::Parts(parts)) => {
                    self.provider.lock().iter_mut().for_each(|it| it.helped = now);
                    return Ok(Some(parts));
                }
                Some(Reply::NotYet) if is_worth_waiting() => {}
                _ => self.ask_for_provider(Some(member.checkout))?,
            }
        }
        Ok(None)
    }
}
