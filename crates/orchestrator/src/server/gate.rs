//! Admits connections, and serves those of runs.

use super::Input;
use super::lobby::Stranger;
use crate::backend::Key;
use crate::backend::hosts::Hosts;
use crate::desk::{self, Desk, Wait};
use crate::dormitory::{Dormant, Dormitory};
use crate::overview::Onlooker;
use crate::protocol::{Credentials, Hello, PROTOCOL, Reply, Request, Session, VERSION};
use crate::scheduler::ENGINES_PER_RUN_MAX;
use crate::ticket::BOOTSTRAP_BYTES_MAX;
use crate::transport::{self, Reader, SILENCE_MAX, STEP_TIME_MAX, Writer, parse, within};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};

/// A run that leaves more unread is disconnected, and catches up when it returns.
const REPLIES_QUEUED_MAX: usize = 4 * ENGINES_PER_RUN_MAX;
/// The first byte that a TLS client sends. No JSON starts with it.
const TLS_HANDSHAKE: u8 = 0x16;

pub(crate) struct Gate {
    /// The one that runs give.
    pub token: String,
    pub tls: Option<tokio_rustls::TlsAcceptor>,
    /// Where hosts join, and the token that they give.
    pub hosts: Option<(Hosts, String)>,
    pub desk: Option<Desk>,
    pub dormitory: Dormitory,
    /// `None` if every run of another version has begun before then.
    pub opened: Option<Instant>,
}

enum Visitor<'a> {
    Run(Hello),
    /// A run of another protocol that began before this orchestrator did, and why it gets no engines.
    Stranded(String),
    /// Any other run of another protocol, and why it is denied.
    Outdated(Session, String),
    Blank(Key),
    Dormant(Dormant),
    Host(&'a Hosts, crate::backend::hosts::Join),
    /// A service that wants its roots started.
    Replica(&'a Hosts),
    /// A service that has runs without roots.
    Parked,
    /// A service that shows the hosts.
    Onlooker(Onlooker),
}

impl Gate {
    pub(super) async fn serve(
        self: Arc<Self>,
        socket: TcpStream,
        stranger: Stranger,
        inputs: mpsc::Sender<Input>,
    ) -> io::Result<()> {
        let mut reached_at = socket.local_addr()?;
        // A listener on `::` shows an IPv4 address in a form that a machine without IPv6 can't dial.
        reached_at.set_ip(reached_at.ip().to_canonical());
        let (mut reader, mut writer, private) = within(STEP_TIME_MAX, self.open(socket)).await?;
        let line = within(STEP_TIME_MAX, stranger.greeting(&mut reader)).await?;
        match self.identify(&line, private) {
            Ok(Visitor::Run(hello)) => serve_run(reader, writer, hello, reached_at, inputs).await,
            Ok(Visitor::Stranded(reason)) => put_off(reader, writer, reason).await,
            Ok(Visitor::Outdated(session, reason)) => {
                _ = inputs.send(Input::Alive(session)).await;
                writer.send(&[Reply::Denied { reason }]).await
            }
            Ok(Visitor::Blank(machine)) => {
                let (sender, posting) = oneshot::channel();
                _ = inputs.send(Input::Waiting(machine, sender)).await;
                match desk::serve(reader, writer, posting).await {
                    Err(error) if error.kind() != desk::UNWANTED => _ = inputs.send(Input::Left(machine, error)).await,
                    _ => {}
                }
                Ok(())
            }
            Ok(Visitor::Dormant(dormant)) => {
                let (sender, posting) = oneshot::channel();
                _ = inputs.send(Input::Dormant(dormant, sender)).await;
                desk::serve(reader, writer, posting).await
            }
            Ok(Visitor::Host(hosts, join)) => hosts.serve(reader, writer, join).await,
            Ok(Visitor::Replica(hosts)) => crate::roots::serve(reader, writer, hosts).await,
            Ok(Visitor::Parked) => serve_parked(reader, writer, inputs).await,
            Ok(Visitor::Onlooker(onlooker)) => {
                let (sender, overview) = oneshot::channel();
                _ = inputs.send(Input::Overview(sender)).await;
                writer.send(&[Reply::PLAIN_WELCOME]).await?;
                writer.send(&overview.await.map_err(io::Error::other)?.into_parts(onlooker)).await
            }
            Err(error) => writer.send(&[Reply::Denied { reason: error.to_string() }]).await,
        }
    }

    /// Also says whether the connection is safe from the network.
    async fn open(&self, socket: TcpStream) -> io::Result<(Reader, Writer, bool)> {
        let mut first = [0];
        socket.peek(&mut first).await?;
        let (private, (reader, writer)) = match &self.tls {
            Some(tls) if first == [TLS_HANDSHAKE] => (true, transport::split(tls.accept(socket).await?)),
            _ => (socket.peer_addr()?.ip().to_canonical().is_loopback(), transport::split(socket)),
        };
        Ok((reader, writer, private))
    }

    fn identify(&self, line: &[u8], private: bool) -> io::Result<Visitor<'_>> {
        let deny = |reason: &str| Err(io::Error::other(reason));
        if !private {
            return deny("a connection from another machine must use TLS");
        }
        let Credentials { kind, version, protocol, token } = parse(line)?;
        let blank = self.desk.as_ref().filter(|_| kind == "wait").map(|desk| parse(line).map(|it: Wait| (desk, it)));
        let blank = blank.transpose()?.map(|(desk, wait)| (wait.machine, desk.token_for(wait.machine)));
        let dormant = (kind == "dormant").then(|| parse::<Dormant>(line)).transpose()?;
        let dormant = dormant.map(|dormant| (self.dormitory.token_for(&dormant.sleeper), dormant));
        let (who, hosts, expected) = match (kind.as_str(), &self.hosts) {
            _ if let Some((_, token)) = &blank => ("engine", None, token),
            _ if let Some((token, _)) = &dormant => ("engine", None, token),
            ("hello", _) => ("run", None, &self.token),
            ("parked" | "overview", _) => ("service", None, &self.token),
            ("join", Some((hosts, token))) => ("host", Some(hosts), token),
            ("roots", Some((hosts, _))) => ("service", Some(hosts), &self.token),
            ("join" | "roots", None) => {
                return deny("the orchestrator takes no hosts: start it with `--backend hosts`");
            }
            _ => return deny("the first message must be `hello`"),
        };
        if !transport::same_token(&token, expected) {
            return deny("the token is not the orchestrator's");
        }
        let is_understood = version == VERSION || protocol == PROTOCOL;
        if let Some((_, dormant)) = dormant.filter(|_| is_understood) {
            return Ok(Visitor::Dormant(dormant));
        }
        if !is_understood {
            let reason = format!("the {who} is Offshoot {version}, but the orchestrator is Offshoot {VERSION}");
            // One that claims engines has been welcomed before, and so doesn't take a denial as final.
            let Ok(Hello { session, engines, age_ms, .. }) = parse(line) else { return deny(&reason) };
            let is_older = self.opened.is_none_or(|opened| u128::from(age_ms) > opened.elapsed().as_millis());
            let is_stranded = engines.is_empty() && is_older;
            return Ok(if is_stranded { Visitor::Stranded(reason) } else { Visitor::Outdated(session, reason) });
        }
        if let Some((machine, _)) = blank {
            return Ok(Visitor::Blank(machine));
        }
        if kind == "overview" {
            return Ok(Visitor::Onlooker(parse(line)?));
        }
        if kind == "parked" {
            return Ok(Visitor::Parked);
        }
        if let Some(hosts) = hosts {
            return Ok(if kind == "roots" { Visitor::Replica(hosts) } else { Visitor::Host(hosts, parse(line)?) });
        }
        let hello: Hello = parse(line)?;
        if hello.bootstrap.len() > BOOTSTRAP_BYTES_MAX {
            return deny(&format!("the bootstrap is over {BOOTSTRAP_BYTES_MAX} bytes"));
        }
        Ok(Visitor::Run(hello))
    }
}

/// Refuses each engine, but not for good. So the run waits, and its service has time to replace its root.
async fn put_off(mut reader: Reader, mut writer: Writer, reason: String) -> io::Result<()> {
    writer.send(&[Reply::PLAIN_WELCOME]).await?;
    loop {
        let reply = match within(SILENCE_MAX, reader.receive()).await? {
            Request::Start { engine, .. } => {
                Reply::Refused { engine, reason: reason.clone(), permanent: false, far: false }
            }
            Request::Close => return writer.send(&[Reply::Closed]).await,
            Request::Ping => Reply::Pong,
            _ => continue,
        };
        writer.send(&[reply]).await?;
    }
}

async fn serve_parked(mut reader: Reader, mut writer: Writer, inputs: mpsc::Sender<Input>) -> io::Result<()> {
    writer.send(&[Reply::PLAIN_WELCOME]).await?;
    loop {
        let (sender, calls) = oneshot::channel();
        _ = inputs.send(Input::Parked(within(SILENCE_MAX, reader.receive()).await?, sender)).await;
        writer.send(&[calls.await.map_err(io::Error::other)?]).await?;
    }
}

async fn serve_run(
    mut reader: Reader,
    mut writer: Writer,
    hello: Hello,
    reached_at: SocketAddr,
    inputs: mpsc::Sender<Input>,
) -> io::Result<()> {
    let session = hello.session;
    let (sender, mut replies) = mpsc::channel(REPLIES_QUEUED_MAX);
    let connection = sender.downgrade();
    _ = inputs.send(Input::Connected(Box::new(hello), reached_at, sender)).await;
    let read = async {
        loop {
            let request = within(SILENCE_MAX, reader.receive()).await?;
            _ = inputs.send(Input::Request(session, connection.clone(), Some(request))).await;
        }
    };
    let outcome = tokio::select! {
        outcome = read => outcome,
        outcome = writer.forward(&mut replies) => outcome,
    };
    _ = inputs.send(Input::Request(session, connection, None)).await;
    outcome
}
