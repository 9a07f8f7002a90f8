//! Gives each image's name one meaning for the whole run.
//!
//! A digest is journalled before anybody hears it. It needs no sync: whatever rests on it comes later in the journal.

use super::Coordinator;
use crate::wire::FromRoot;
use crate::wire::journal::{Entry, encode};
use crate::{Action, ImageAnswer, JournalOrder, Peer};
use offshoot_fleet::{Notice, Order};
use offshoot_graph::{Image, Needs};
use std::collections::BTreeMap;

/// All by the names in the program.
#[derive(Default)]
pub(super) struct Images {
    /// The references in the journal.
    pub pinned: BTreeMap<String, String>,
    /// This root's, whose orchestrator and options may differ from the last one's.
    answers: BTreeMap<String, Option<Image>>,
    waiting: BTreeMap<String, Waiting>,
}

#[derive(Default)]
struct Waiting {
    commands: Vec<(Peer, u64)>,
    /// An orchestrator that starts engines in the image must be told its digest.
    starts: Vec<Order>,
}

impl Images {
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        self.pinned.iter().map(|(name, pinned)| Entry::Image { name: name.clone(), pinned: pinned.clone() })
    }

    fn pin_if_provided(&self, needs: &mut Needs) {
        if let Some(Some(image)) = needs.image.as_ref().and_then(|name| self.answers.get(name))
            && image.is_provided
        {
            needs.image = Some(image.reference.clone());
        }
    }
}

impl Coordinator {
    pub(super) fn on_image_question(&mut self, from: Peer, id: u64, name: String) {
        match self.images.answers.get(&name) {
            Some(image) => self.tell(from, FromRoot::Image { id, image: Ok(image.clone()) }),
            None => self.await_image(name).commands.push((from, id)),
        }
    }

    fn await_image(&mut self, name: String) -> &mut Waiting {
        self.images.waiting.entry(name).or_insert_with_key(|name| {
            self.outbox.act(Action::FindImage { name: name.clone(), pinned: self.images.pinned.get(name).cloned() });
            Waiting::default()
        })
    }

    /// Sends it to the orchestrator, once its image is known.
    pub(super) fn send_order(&mut self, mut order: Order) {
        match &mut order {
            Order::Start { needs: Needs { image: Some(name), .. }, .. } if !self.images.answers.contains_key(name) => {
                return self.await_image(name.clone()).starts.push(order);
            }
            Order::Start { needs, .. } => self.images.pin_if_provided(needs),
            Order::Unmet { engines } => engines.iter_mut().for_each(|(needs, _)| self.images.pin_if_provided(needs)),
            Order::Release { engine: released, .. } => {
                for waiting in self.images.waiting.values_mut() {
                    waiting.starts.retain(|start| !matches!(start, Order::Start { engine, .. } if engine == released));
                }
            }
            Order::Arrived { .. }
            | Order::Offer { .. }
            | Order::Shun { .. }
            | Order::Quiesce { .. }
            | Order::Dormancy(_) => {}
        }
        self.outbox.act(Action::Order(order));
    }

    /// A failure isn't remembered, since a registry may come back.
    pub fn on_image(&mut self, name: String, ImageAnswer { reference, is_provided }: ImageAnswer) {
        let Waiting { commands, starts } = self.images.waiting.remove(&name).unwrap_or_default();
        if let Ok(Some(pinned)) = reference.clone()
            && pinned != name
            && self.images.pinned.insert(name.clone(), pinned.clone()).is_none()
        {
            self.journal(JournalOrder::Append { record: encode([Entry::Image { name: name.clone(), pinned }]) });
        }
        let image = reference.map(|reference| reference.map(|reference| Image { reference, is_provided }));
        self.images.answers.extend(image.clone().map(|image| (name, image)));
        commands.into_iter().for_each(|(to, id)| self.tell(to, FromRoot::Image { id, image: image.clone() }));
        for start in starts {
            match (start, &image) {
                (Order::Start { engine, .. }, Err(why)) if is_provided => {
                    self.on_notice(Notice::Refused { engine, reason: why.clone(), permanent: true });
                }
                (start, Err(_)) => self.outbox.act(Action::Order(start)),
                (start, Ok(_)) => self.send_order(start),
            }
        }
    }
}
