//! Makes every connection in a namespace a long one, without the kernel's `netem`, which many kernels lack.

use super::namespace::Namespace;
use rustix::net::{AddressFamily, SocketType, sockopt};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddrV4, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

/// The proxy dials from here, so that its own connections aren't sent back to it.
const PROXY_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const READ_BYTES: usize = 256 << 10;
const READS_IN_FLIGHT_MAX: usize = 64;

impl Namespace {
    /// Sends every new connection through a proxy that delays it.
    pub fn lengthen_round_trips(&self, round_trip: Duration) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let port = listener.local_addr().unwrap().port();
        self.tool("nft add chain ip faults leaving { type nat hook output priority 0 ; }");
        self.tool(&format!(
            "nft add rule ip faults leaving ip saddr != {PROXY_SOURCE} ip protocol tcp redirect to :{port}"
        ));
        thread::spawn(move || listener.incoming().flatten().for_each(|client| _ = connect(client, round_trip / 2)));
    }
}

fn connect(client: TcpStream, delay: Duration) -> io::Result<()> {
    let socket =
        rustix::net::socket_with(AddressFamily::INET, SocketType::STREAM, rustix::net::SocketFlags::CLOEXEC, None)?;
    rustix::net::bind(&socket, &SocketAddrV4::new(PROXY_SOURCE, 0))?;
    rustix::net::connect(&socket, &sockopt::ip_original_dst(&client)?)?;
    let server = TcpStream::from(socket);
    carry(client.try_clone()?, server.try_clone()?, delay)?;
    carry(server, client, delay)
}

fn carry(mut from: TcpStream, mut to: TcpStream, delay: Duration) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (sender, in_flight) = mpsc::sync_channel(READS_IN_FLIGHT_MAX);
    thread::spawn(move || {
        let mut buffer = vec![0; READ_BYTES];
        while let Ok(length @ 1..) = from.read(&mut buffer)
            && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        _ = in_flight.into_iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        });
        _ = to.shutdown(Shutdown::Both);
    });
    Ok(())
}
