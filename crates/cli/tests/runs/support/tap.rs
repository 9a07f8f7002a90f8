//! A proxy in front of the object store, which counts the bytes of the root and of the other engines apart.

use super::processes;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;

const REFUSAL: &[u8] = b"HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

#[derive(Default)]
pub struct Traffic {
    pub down: AtomicUsize,
    pub up: AtomicUsize,
}

pub struct Tap {
    pub endpoint: String,
    pub root: Traffic,
    pub others: Traffic,
    /// Once the other engines have moved this much, their connections break and their new ones are refused.
    others_bytes_max: usize,
}

impl Traffic {
    pub fn total(&self) -> usize {
        self.down.load(SeqCst) + self.up.load(SeqCst)
    }
}

impl Tap {
    pub fn start(others_bytes_max: usize) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let tap = Arc::new(Self { endpoint, root: Traffic::default(), others: Traffic::default(), others_bytes_max });
        let own = tap.clone();
        // Finding a connection's owner is slow on a busy machine, and an engine waits only 5 s for its first answer.
        let serve = move |client| {
            let tap = own.clone();
            thread::spawn(move || tap.connect(client));
        };
        thread::spawn(move || listener.incoming().flatten().for_each(serve));
        tap
    }

    fn connect(self: &Arc<Self>, mut client: TcpStream) -> io::Result<()> {
        // The root's connection to an engine may have the same port as an engine's to this.
        let ports = (client.peer_addr()?.port(), client.local_addr()?.port());
        let is_root = |&pid: &u32| processes::command_line(pid).get(1).is_some_and(|word| word == "run");
        let mut roots = processes::children(std::process::id()).into_iter().filter(is_root);
        let is_root =
            roots.any(|root| processes::sockets(root).iter().any(|socket| (socket.port, socket.peer_port) == ports));
        if self.refuses(is_root) {
            thread::spawn(move || {
                client.read_exact(&mut [0])?;
                client.write_all(REFUSAL).and_then(|()| io::copy(&mut client, &mut io::sink()))
            });
            return Ok(());
        }
        let store = TcpStream::connect(std::env::var("AWS_ENDPOINT_URL").unwrap().trim_start_matches("http://"))?;
        for (from, to, is_up) in [(client.try_clone()?, store.try_clone()?, true), (store, client, false)] {
            let tap = self.clone();
            thread::spawn(move || (tap.carry(&from, &to, is_root, is_up), to.shutdown(Shutdown::Both)));
        }
        Ok(())
    }

    fn refuses(&self, is_root: bool) -> bool {
        !is_root && self.others.total() >= self.others_bytes_max
    }

    fn carry(&self, mut from: &TcpStream, mut to: &TcpStream, is_root: bool, is_up: bool) -> io::Result<()> {
        let (traffic, mut buffer) = (if is_root { &self.root } else { &self.others }, vec![0; 256 << 10]);
        loop {
            let length = from.read(&mut buffer)?;
            if length == 0 || self.refuses(is_root) {
                return Ok(());
            }
            (if is_up { &traffic.up } else { &traffic.down }).fetch_add(length, SeqCst);
            to.write_all(&buffer[..length])?;
        }
    }
}
