//! A run's connection to its orchestrator.

use crate::dialer::Dialer;
use crate::protocol::{HeldEngine, Hello, ImageUse, PROTOCOL, Reply, Request, Session, VERSION, Welcome};
use crate::tls::RUNS_NAME;
use crate::transport::{self, PING_PERIOD, Reader, SILENCE_MAX, STEP_TIME_MAX, Writer, within};
use offshoot_fleet::{DORMANCY_MAX, DormancyOrder, EngineId, Notice, Order, RunnerId};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

/// How the reason for a wait begins while the orchestrator is out of reach.
pub const UNUSABLE: &str = "cannot use the orchestrator";
/// How long a released engine has to exit, after its commands' grace.
const EXIT_TIME_MAX: Duration = Duration::from_secs(1);
/// How long closing may take, after that grace. It covers the removal of the engines' folders.
const CLOSE_TIME_MAX: Duration = Duration::from_secs(10);
/// How long a run that has ended waits for a sign of life from an orchestrator that outlives it.
const LEAVE_TIME_MAX: Duration = Duration::from_secs(1);
/// After this long a ping's answer is overdue, so the run looks for a standby that has taken over. It keeps its
/// connection meanwhile, since the leader may only be busy.
const DOUBT_AFTER: Duration = PING_PERIOD.saturating_add(Duration::from_secs(1));
const ORDERS_PER_WRITE_MAX: usize = 1024;

/// Reconnects for as long as it lives. While the orchestrator is out of reach, starts are refused, and nothing is
/// said about the engines that exist.
pub struct Client {
    /// `None` closes. A broker has at most a few orders here for each engine that it has asked for.
    orders: mpsc::UnboundedSender<Option<Order>>,
    /// What the run gives a command between SIGTERM and SIGKILL.
    grace: Duration,
    /// Raised when the orchestrator says anything after `Close`.
    heard_closing: Arc<Notify>,
    /// From its welcome, or why there has been none, and whether there never will be.
    images: watch::Receiver<Result<ImageUse, (String, bool)>>,
    task: tokio::task::AbortHandle,
}

pub struct RunNames {
    /// For people to read.
    pub name: String,
    /// As [`Hello::run_id`].
    pub id: String,
    /// Its [`Session`], if that was chosen for it.
    pub root: Option<offshoot_fleet::RootName>,
    /// As [`Hello::called_for`], with the run's age.
    pub called: Option<(offshoot_graph::Needs, Duration)>,
    /// Under its first root.
    pub began_at: Option<SystemTime>,
}

impl From<&str> for RunNames {
    fn from(name: &str) -> Self {
        Self { name: name.to_owned(), id: String::new(), root: None, called: None, began_at: None }
    }
}

impl Client {
    /// Whether [`Self::connect`] would take this URL. Nothing is sent.
    pub fn check(url: &str, token: &str) -> io::Result<()> {
        Dialer::new(url, token, RUNS_NAME).map(drop)
    }

    /// Returns at once, and fails only if the URL is wrong. `on_notice` is called on the runtime, and may call `order`.
    pub fn connect(
        runtime: &Handle,
        url: &str,
        token: &str,
        run: RunNames,
        bootstrap: Vec<u8>,
        grace: Duration,
        on_notice: Arc<dyn Fn(Notice) + Send + Sync>,
    ) -> io::Result<Self> {
        let (called_for, age) = run.called.unzip();
        let submitted_at = std::env::var(crate::protocol::SUBMITTED_AT_VARIABLE).ok();
        let submitted_at = submitted_at.and_then(|it| Duration::try_from_secs_f64(it.parse().ok()?).ok());
        let began_at = submitted_at.and_then(|it| UNIX_EPOCH.checked_add(it)).or(run.began_at);
        let run_age = began_at.and_then(|at| SystemTime::now().duration_since(at).ok());
        let hello = Hello {
            run_age_ms: run_age.unwrap_or_default().as_millis() as u64,
            called_for,
            version: VERSION.to_owned(),
            protocol: PROTOCOL,
            token: token.to_owned(),
            session: Session(run.root.map_or_else(transport::random, Ok)?),
            run: run.name,
            run_id: run.id,
            served_as: std::env::var(crate::protocol::SERVED_AS_VARIABLE).unwrap_or_default(),
            team: std::env::var(crate::protocol::TEAM_VARIABLE).unwrap_or_default(),
            run_priority: std::env::var(crate::protocol::PRIORITY_VARIABLE).map_or(0, |it| it.parse().unwrap_or(0)),
            age_ms: age.unwrap_or_default().as_millis() as u64,
            first: true,
            grace_ms: (grace + EXIT_TIME_MAX).as_millis() as u64,
            bootstrap: bootstrap.into(),
            engines: Vec::new(),
        };
        let (orders, receiver) = mpsc::unbounded_channel();
        let heard_closing = Arc::new(Notify::new());
        let (told_images, images) = watch::channel(Err(("the orchestrator hasn't answered".into(), false)));
        let task = Task {
            images: told_images,
            heard_closing: heard_closing.clone(),
            url: url.to_owned(),
            dialer: Dialer::new(url, token, RUNS_NAME)?.into(),
            hello,
            born: Instant::now(),
            orders: receiver,
            on_notice,
            engines: BTreeMap::new(),
            welcomed: false,
            welcome: Welcome::default(),
            spared: BTreeMap::new(),
            calls: BTreeMap::new(),
            unquiet: None,
            inherit: None,
        };
        let task = runtime.spawn(task.run()).abort_handle();
        Ok(Self { orders, grace, heard_closing, images, task })
    }

    /// Never blocks.
    pub fn order(&self, order: Order) {
        _ = self.orders.send(Some(order));
    }

    /// Connects, if it never has.
    pub fn image_use(&self, patience: Duration) -> impl Future<Output = Result<ImageUse, String>> + use<> {
        let mut images = self.images.clone();
        if images.borrow().is_err() {
            self.order(Order::Unmet { engines: Vec::new() });
        }
        async move {
            _ = timeout(patience, images.wait_for(|heard| !matches!(heard, Err((_, false))))).await;
            images.borrow().clone().map_err(|(why, _)| why)
        }
    }

    /// Releases everything, and waits until a local orchestrator's engines and their folders are gone.
    pub async fn close(&self) {
        _ = self.orders.send(None);
        _ = timeout(self.grace + CLOSE_TIME_MAX, self.orders.closed()).await;
    }

    /// Hangs up as a crash would, so that the run's next root can wake the engines that fall dormant.
    pub fn abandon(&self) {
        self.task.abort();
    }

    /// Like [`Client::close`], but doesn't wait for a silent orchestrator, which reaps the run's engines later.
    pub async fn leave(&self) {
        tokio::select! {
            () = self.close() => {}
            Err(_) = timeout(LEAVE_TIME_MAX, self.heard_closing.notified()) => {}
        }
    }
}

struct Task {
    url: String,
    dialer: Arc<Dialer>,
    hello: Hello,
    born: Instant,
    orders: mpsc::UnboundedReceiver<Option<Order>>,
    on_notice: Arc<dyn Fn(Notice) + Send + Sync>,
    /// Those whose `Start` may have reached the orchestrator, until they are released.
    engines: BTreeMap<EngineId, HeldEngine>,
    /// Those that were released to lie dormant, with when, their machines, and whether they are irreplaceable.
    spared: BTreeMap<EngineId, (Instant, Option<crate::backend::Key>, bool)>,
    /// The wakes that have had no answer, each with whether the run has relented.
    calls: BTreeMap<EngineId, (RunnerId, bool)>,
    /// The roots of a `Quiesce` that has had no answer.
    unquiet: Option<Vec<offshoot_fleet::RootName>>,
    /// A [`Request::Inherit`], until it goes ahead of other requests.
    inherit: Option<Request>,
    welcomed: bool,
    welcome: Welcome,
    images: watch::Sender<Result<ImageUse, (String, bool)>>,
    heard_closing: Arc<Notify>,
}

impl Task {
    async fn run(mut self) {
        // A run that never wants an engine never connects.
        let first = loop {
            match self.orders.recv().await.flatten() {
                Some(Order::Dormancy(order @ DormancyOrder::Inherit { .. })) => _ = self.follow(order),
                Some(first) => break first,
                None => return,
            }
        };
        let mut backlog = vec![Some(first)];
        let mut failures = 0u32;
        loop {
            let error = match within(STEP_TIME_MAX, self.greet()).await {
                Ok((reader, writer)) => {
                    if std::mem::take(&mut failures) > 0 {
                        (self.on_notice)(Notice::Contact { is_lost: false });
                    }
                    let Err(error) = self.exchange(reader, writer, std::mem::take(&mut backlog)).await else { return };
                    (self.on_notice)(Notice::Contact { is_lost: true });
                    error
                }
                Err(error) => error,
            };
            while let Ok(order) = self.orders.try_recv() {
                backlog.push(order);
            }
            if !self.refuse(std::mem::take(&mut backlog), &error) || self.orders.is_closed() {
                return;
            }
            transport::pause_before_reconnecting(failures).await;
            failures = failures.saturating_add(1);
        }
    }

    async fn greet(&mut self) -> io::Result<(Reader, Writer)> {
        let (mut reader, mut writer, _) = self.dialer.dial().await?;
        let spared = |(&engine, &(_, machine, _))| HeldEngine { engine, machine, spared: true, ..Default::default() };
        let engines = self.spared.iter().filter(|_| self.welcome.dormancy).map(spared);
        let engines = engines.chain(self.engines.values().cloned()).collect();
        let [age_ms, run_age_ms] =
            [self.hello.age_ms, self.hello.run_age_ms].map(|age| age + self.born.elapsed().as_millis() as u64);
        writer.send(&[Hello { engines, age_ms, run_age_ms, first: !self.welcomed, ..self.hello.clone() }]).await?;
        self.welcome = reader.welcome().await?;
        _ = self.images.send(Ok(self.welcome.images));
        self.welcomed = true;
        Ok((reader, writer))
    }

    /// Deals with orders that can't be sent. False if one of them is to close.
    fn refuse(&mut self, orders: Vec<Option<Order>>, error: &io::Error) -> bool {
        // An orchestrator that has served this run may be back with the right settings soon.
        let permanent = error.kind() == io::ErrorKind::PermissionDenied && !self.welcomed;
        let reason = format!("{UNUSABLE} at {}: {error}", self.url);
        if !self.welcomed {
            _ = self.images.send(Err((reason.clone(), permanent)));
        }
        for order in orders {
            match order {
                Some(Order::Start { engine, .. }) if self.engines.contains_key(&engine) => {}
                Some(Order::Start { engine, .. }) => {
                    (self.on_notice)(Notice::Refused { engine, reason: reason.clone(), permanent });
                }
                Some(Order::Release { .. } | Order::Offer { .. } | Order::Quiesce { .. } | Order::Dormancy(_)) => {
                    _ = self.request(order)
                }
                Some(Order::Arrived { .. } | Order::Shun { .. } | Order::Unmet { .. }) => {}
                None => return false,
            }
        }
        true
    }

    /// Returns without an error once the session is over.
    async fn exchange(
        &mut self,
        mut reader: Reader,
        mut writer: Writer,
        mut orders: Vec<Option<Order>>,
    ) -> io::Result<()> {
        let mut pings = tokio::time::interval_at(Instant::now() + PING_PERIOD, PING_PERIOD);
        let (mut heard, dialer) = (Instant::now(), self.dialer.clone());
        let successor_after = async |heard| {
            sleep_until(heard + DOUBT_AFTER).await;
            dialer.await_successor().await;
        };
        let mut successor = std::pin::pin!(successor_after(heard));
        let wake = |(engine, (runner, relents)): (EngineId, (RunnerId, bool))| {
            [DormancyOrder::Wake { engine, runner }]
                .into_iter()
                .chain(relents.then_some(DormancyOrder::Relent { engine }))
        };
        orders.splice(..0, std::mem::take(&mut self.calls).into_iter().flat_map(wake).map(Order::Dormancy).map(Some));
        orders.splice(..0, self.unquiet.take().map(|roots| Some(Order::Quiesce { roots })));
        loop {
            orders.retain(|order| {
                self.welcome.wants_news || !matches!(order, Some(Order::Arrived { .. } | Order::Unmet { .. }))
            });
            if !orders.is_empty() {
                // The answer to `Close` may be long in coming, so a ping goes first.
                let ping = orders.iter().any(Option::is_none).then_some(Request::Ping);
                let mut requests: Vec<_> =
                    ping.into_iter().chain(orders.drain(..).filter_map(|order| self.request(order))).collect();
                requests.splice(..0, self.inherit.take().filter(|_| self.welcome.inherits));
                for (engine, _) in self.calls.extract_if(.., |_, _| !self.welcome.dormancy) {
                    let reason = "the orchestrator keeps no dormant engines".to_owned();
                    (self.on_notice)(Notice::Refused { engine, reason, permanent: false });
                }
                let sent = writer.send(&requests).await;
                if requests.contains(&Request::Close) {
                    while sent.is_ok() && reader.receive().await.is_ok_and(|reply: Reply| reply != Reply::Closed) {
                        self.heard_closing.notify_one();
                    }
                    return Ok(());
                }
                sent?;
            }
            tokio::select! {
                biased;
                reply = reader.receive::<Reply>() => {
                    heard = Instant::now();
                    successor.set(successor_after(heard));
                    match reply? {
                        Reply::Machine { engine, machine } => {
                            self.engines.entry(engine).and_modify(|held| held.machine = Some(machine));
                            writer.send(&[Request::Noted { engine }]).await?;
                        }
                        Reply::Woken { engine, machine, needs } => if self.calls.remove(&engine).is_some() {
                            let held = HeldEngine { engine, needs, machine: Some(machine), ..Default::default() };
                            self.engines.insert(engine, held);
                            writer.send(&[Request::Noted { engine }]).await?;
                        },
                        reply => {
                            if let Reply::Refused { engine, .. } = &reply {
                                self.calls.remove(engine);
                            }
                            self.hello.called_for.take_if(|_| matches!(reply, Reply::Accepted { .. }));
                            self.unquiet.take_if(|_| reply == Reply::Quiet);
                            reply.into_notice().into_iter().for_each(|notice| (self.on_notice)(notice));
                        }
                    }
                }
                count = self.orders.recv_many(&mut orders, ORDERS_PER_WRITE_MAX) => if count == 0 {
                    orders.push(None);
                },
                _ = pings.tick() => writer.send(&[Request::Ping]).await?,
                () = &mut successor => return Err(io::Error::other("a standby has taken over")),
                _ = sleep_until(heard + SILENCE_MAX) => return Err(transport::silence(SILENCE_MAX)),
            }
        }
    }

    fn request(&mut self, order: Option<Order>) -> Option<Request> {
        Some(match order {
            Some(Order::Start { engine, priority, .. }) if self.engines.contains_key(&engine) => {
                Request::Prioritize { engine, priority }
            }
            Some(Order::Start { engine, needs, priority }) => {
                self.engines.insert(engine, HeldEngine { engine, needs: needs.clone(), ..Default::default() });
                Request::Start { engine, needs, priority }
            }
            Some(Order::Release { engine, unused, silent }) => {
                self.engines.remove(&engine);
                self.calls.remove(&engine);
                match self.spared.get(&engine).filter(|_| self.welcome.dormancy) {
                    Some(&(.., is_irreplaceable)) => Request::Spare { engine, is_irreplaceable },
                    None => Request::Release { engine, unused, silent },
                }
            }
            Some(Order::Arrived { engine }) => Request::Arrived { engine },
            Some(Order::Offer { engine }) => {
                self.engines.get_mut(&engine)?.offered = true;
                self.welcome.offers.then_some(Request::Offer { engine })?
            }
            Some(Order::Shun { engine }) => self.welcome.shuns.then_some(Request::Shun { engine })?,
            Some(Order::Unmet { engines }) => Request::Unmet { engines },
            Some(Order::Quiesce { roots }) => {
                let sessions = self.unquiet.insert(roots).iter().copied().map(Session).collect();
                self.welcome.quiesces.then_some(Request::Quiesce { sessions })?
            }
            Some(Order::Dormancy(order)) => self.follow(order).filter(|_| self.welcome.dormancy)?,
            None => Request::Close,
        })
    }

    fn follow(&mut self, order: DormancyOrder) -> Option<Request> {
        match order {
            DormancyOrder::Spare { engine, is_irreplaceable } => {
                self.spared.retain(|_, (since, ..)| since.elapsed() < 2 * DORMANCY_MAX);
                let machine = self.engines.get(&engine).and_then(|held| held.machine);
                self.spared.insert(engine, (Instant::now(), machine, is_irreplaceable));
                None
            }
            DormancyOrder::Wake { engine, runner } => {
                self.calls.insert(engine, (runner, false));
                Some(Request::Wake { engine, runner, relents: false })
            }
            DormancyOrder::Relent { engine } => {
                let (runner, relents) = self.calls.get_mut(&engine)?;
                *relents = true;
                Some(Request::Wake { engine, runner: *runner, relents: true })
            }
            DormancyOrder::Inherit { runners } => {
                self.inherit = Some(Request::Inherit { runners });
                None
            }
            DormancyOrder::Discard { runner } => Some(Request::Discard { runner }),
        }
    }
}
