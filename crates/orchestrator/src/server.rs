//! Connects the scheduler to runs, a back end and the clock.

use crate::backend::{Backend, Report};
use crate::protocol::{Credentials, Hello, Reply, Request, Session, VERSION};
use crate::scheduler::{ENGINES_PER_RUN_MAX, Scheduler};
use crate::ticket::BOOTSTRAP_BYTES_MAX;
use crate::transport::{self, Reader, SILENCE_MAX, STEP_TIME_MAX, Writer, within};
use std::collections::HashMap;
use std::io;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// Connections stop reading when the scheduler is this far behind.
const INPUTS_QUEUED_MAX: usize = 4096;
/// A run that leaves more unread is disconnected, and catches up when it returns.
const REPLIES_QUEUED_MAX: usize = 4 * ENGINES_PER_RUN_MAX;
const REPLIES_PER_WRITE_MAX: usize = 1024;
/// Lets connections end, when the process is out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) enum Input {
    Connected(Box<Hello>, mpsc::Sender<Reply>),
    /// With the connection that it came on. `None` is the end of that connection.
    Request(Session, mpsc::WeakSender<Reply>, Option<Request>),
}

pub(crate) struct Server<B> {
    scheduler: Scheduler<B>,
    /// Whether a run that closes is kept waiting until its engines are gone.
    closes_last: bool,
    /// Each run's latest connection.
    connections: HashMap<Session, mpsc::Sender<Reply>>,
}

impl<B: Backend> Server<B> {
    pub fn new(scheduler: Scheduler<B>, closes_last: bool) -> Self {
        Self { scheduler, closes_last, connections: HashMap::new() }
    }

    /// Gives each connection to `serve`. Never returns, and dropping it ends every connection.
    pub async fn run<F: Future<Output = io::Result<()>> + Send + 'static>(
        self,
        listener: TcpListener,
        reports: mpsc::UnboundedReceiver<Report>,
        serve: impl Fn(TcpStream, mpsc::Sender<Input>) -> F,
    ) {
        let (sender, inputs) = mpsc::channel(INPUTS_QUEUED_MAX);
        let accept = async {
            let mut connections = JoinSet::new();
            loop {
                match listener.accept().await.and_then(|(socket, _)| socket.set_nodelay(true).map(|()| socket)) {
                    Ok(socket) => _ = connections.spawn(serve(socket, sender.clone())),
                    Err(_) => sleep(ACCEPT_PAUSE).await,
                }
                while connections.try_join_next().is_some() {}
            }
        };
        tokio::join!(accept, self.schedule(inputs, reports));
    }

    async fn schedule(mut self, mut inputs: mpsc::Receiver<Input>, mut reports: mpsc::UnboundedReceiver<Report>) {
        let start = Instant::now();
        let (mut input_batch, mut report_batch) = (Vec::new(), Vec::new());
        loop {
            let timeout = self.scheduler.poll_timeout();
            tokio::select! {
                1.. = reports.recv_many(&mut report_batch, INPUTS_QUEUED_MAX) => {}
                1.. = inputs.recv_many(&mut input_batch, INPUTS_QUEUED_MAX) => {}
                () = sleep_until(start + timeout.unwrap_or_default()), if timeout.is_some() => {}
                else => return,
            }
            let now = start.elapsed();
            report_batch.drain(..).for_each(|report| self.scheduler.report(now, report));
            input_batch.drain(..).for_each(|input| self.handle(now, input));
            self.scheduler.tick(now);
            self.deliver(now);
        }
    }

    fn handle(&mut self, now: Duration, input: Input) {
        match input {
            Input::Connected(hello, replies) => {
                // What is owed to an earlier connection must not come before the welcome.
                self.deliver(now);
                let age = Duration::from_millis(hello.age_ms);
                if self.scheduler.connect(now, hello.session, age, hello.bootstrap, hello.engines) {
                    _ = replies.try_send(Reply::Welcome);
                    self.connections.insert(hello.session, replies);
                } else {
                    _ = replies.try_send(Reply::Denied { reason: "the session is another run's".to_owned() });
                }
            }
            Input::Request(session, connection, request) => {
                let latest = self.connections.get(&session);
                let Some(replies) = connection.upgrade().filter(|this| latest.is_some_and(|it| it.same_channel(this)))
                else {
                    return;
                };
                if request == Some(Request::Close) && !self.closes_last {
                    _ = replies.try_send(Reply::Closed);
                }
                match request {
                    Some(request) => self.scheduler.request(now, session, request),
                    None => self.disconnect(now, session),
                }
            }
        }
    }

    fn deliver(&mut self, now: Duration) {
        while let Some((session, reply)) = self.scheduler.poll() {
            let last = reply == Reply::Closed;
            if self.connections.get(&session).is_some_and(|replies| replies.try_send(reply).is_err() || last) {
                self.disconnect(now, session);
            }
        }
    }

    fn disconnect(&mut self, now: Duration, session: Session) {
        self.connections.remove(&session);
        self.scheduler.disconnect(now, session);
    }
}

/// Reads a connection's first line, and checks its token and version. `who` is what the peer should be.
pub(crate) async fn admit<T: serde::de::DeserializeOwned>(
    reader: &mut Reader,
    writer: &mut Writer,
    token: &str,
    who: &str,
) -> io::Result<T> {
    let line = within(STEP_TIME_MAX, reader.line()).await?;
    let check = || {
        let credentials: Credentials = transport::parse(&line)?;
        if !transport::same_token(&credentials.token, token) {
            return Err(io::Error::other("the token is not the orchestrator's"));
        }
        if credentials.version != VERSION {
            let theirs = credentials.version;
            return Err(io::Error::other(format!(
                "the {who} is Offshoot {theirs}, but the orchestrator is Offshoot {VERSION}"
            )));
        }
        transport::parse(&line)
    };
    let outcome = check();
    if let Err(error) = &outcome {
        writer.send(&[Reply::Denied { reason: error.to_string() }]).await?;
    }
    outcome
}

pub(crate) async fn serve_run(
    (mut reader, mut writer): (Reader, Writer),
    token: &str,
    inputs: mpsc::Sender<Input>,
) -> io::Result<()> {
    let hello: Hello = admit(&mut reader, &mut writer, token, "run").await?;
    if hello.bootstrap.len() > BOOTSTRAP_BYTES_MAX {
        return writer
            .send(&[Reply::Denied { reason: format!("the bootstrap is over {BOOTSTRAP_BYTES_MAX} bytes") }])
            .await;
    }
    let session = hello.session;
    let (sender, mut replies) = mpsc::channel(REPLIES_QUEUED_MAX);
    let connection = sender.downgrade();
    _ = inputs.send(Input::Connected(Box::new(hello), sender)).await;
    let read = async {
        loop {
            let request = within(SILENCE_MAX, reader.receive()).await?;
            _ = inputs.send(Input::Request(session, connection.clone(), Some(request))).await;
        }
    };
    let outcome = tokio::select! {
        outcome = read => outcome,
        outcome = forward(&mut replies, &mut writer) => outcome,
    };
    _ = inputs.send(Input::Request(session, connection, None)).await;
    outcome
}

/// Writes messages until their senders are gone.
pub(crate) async fn forward<T: serde::Serialize>(
    messages: &mut mpsc::Receiver<T>,
    writer: &mut Writer,
) -> io::Result<()> {
    let mut batch = Vec::new();
    while messages.recv_many(&mut batch, REPLIES_PER_WRITE_MAX).await > 0 {
        writer.send(&batch).await?;
        batch.clear();
    }
    Ok(())
}
