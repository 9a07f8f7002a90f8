//! Compares the link's record layer with rustls's unbuffered one, in one thread and with no socket.
//!
//! `cargo run --release -p offshoot-link --example records`

#[path = "../src/wire/gcm.rs"]
mod gcm;
#[allow(dead_code)]
#[path = "../src/wire/records.rs"]
mod records;

use records::{Opener, Sealer, record_bytes};
use rustls::client::UnbufferedClientConnection as Client;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::server::UnbufferedServerConnection as Server;
use rustls::unbuffered::ConnectionState;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

const ROUNDS: usize = 9;
const ROOM_BYTES: usize = 512 << 10;
const CONNECTIONS: usize = 2000;

/// Takes `incoming`, and adds what that makes it send to `outgoing`.
macro_rules! pump {
    ($end:expr, $incoming:expr, $outgoing:expr) => {
        loop {
            let status = $end.process_tls_records(&mut $incoming);
            let is_idle = match status.state.unwrap() {
                ConnectionState::EncodeTlsData(mut data) => {
                    let mut room = [0; 4096];
                    let len = data.encode(&mut room).unwrap();
                    $outgoing.extend_from_slice(&room[..len]);
                    false
                }
                ConnectionState::TransmitTlsData(data) => {
                    data.done();
                    false
                }
                _ => true,
            };
            let used = status.discard;
            $incoming.drain(..used);
            if is_idle {
                break;
            }
        }
    };
}

fn connector() -> impl Fn() -> (Client, Server) {
    let identity = rcgen::generate_simple_self_signed(["run".into()]).unwrap();
    let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
    let provider = Arc::new(rustls::crypto::CryptoProvider { cipher_suites, ..default_provider() });
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let client = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap();
    let mut client = client.with_root_certificates(roots).with_no_client_auth();
    let server = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der()).into();
    let mut server = server.with_no_client_auth().with_single_cert(vec![identity.cert.der().clone()], key).unwrap();
    (client.enable_secret_extraction, server.enable_secret_extraction, server.send_tls13_tickets) = (true, true, 0);
    let (client, server) = (Arc::new(client), Arc::new(server));
    move || {
        let mut ends =
            (Client::new(client.clone(), "run".try_into().unwrap()).unwrap(), Server::new(server.clone()).unwrap());
        let (mut to_client, mut to_server) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            pump!(ends.0, to_client, to_server);
            pump!(ends.1, to_server, to_client);
        }
        ends
    }
}

fn own_layer((client, server): (Client, Server)) -> (Sealer, Opener) {
    let (sending, receiving) = (client.dangerous_into_kernel_connection(), server.dangerous_into_kernel_connection());
    (Sealer::new(sending.unwrap().0.tx).unwrap(), Opener::new(receiving.unwrap().0.rx).unwrap())
}

fn through_own((sealer, opener): &mut (Sealer, Opener), message: &[u8], room: &mut Vec<u8>) -> usize {
    room.clear();
    sealer.seal([message], room).unwrap();
    let (mut rest, mut opened) = (&mut room[..], 0);
    while let Some(length) = record_bytes(rest).unwrap() {
        let record;
        (record, rest) = rest.split_at_mut(length);
        opened += black_box(opener.open(record).unwrap()).len();
    }
    opened
}

fn through_rustls((client, server): &mut (Client, Server), message: &[u8], room: &mut [u8]) -> usize {
    let Ok(ConnectionState::WriteTraffic(mut writer)) = client.process_tls_records(&mut []).state else { panic!() };
    let (end, mut start, mut opened) = (writer.encrypt(message, room).unwrap(), 0, 0);
    while start < end {
        let status = server.process_tls_records(&mut room[start..end]);
        let Ok(ConnectionState::ReadTraffic(mut reader)) = status.state else { panic!() };
        while let Some(record) = reader.next_record() {
            opened += black_box(record.unwrap().payload).len();
        }
        start += status.discard;
    }
    opened
}

fn nanoseconds_each(times: usize, len: usize, mut pass: impl FnMut() -> usize) -> f64 {
    let began = Instant::now();
    (0..times).for_each(|_| assert_eq!(pass(), len));
    began.elapsed().as_nanos() as f64 / times as f64
}

fn resident_bytes() -> usize {
    let figures = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    figures.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0) * 4096
}

fn bytes_each<T>(make: impl Fn() -> T) -> (usize, Vec<T>) {
    let before = resident_bytes();
    let pairs: Vec<_> = (0..CONNECTIONS).map(|_| make()).collect();
    ((resident_bytes() - before) / (2 * CONNECTIONS), pairs)
}

fn main() {
    let connect = connector();
    let (mut own, mut theirs) = (own_layer(connect()), connect());
    let (mut own_room, mut their_room) = (Vec::with_capacity(ROOM_BYTES), vec![0; ROOM_BYTES]);
    for (len, times) in [(100, 200_000), (256 << 10, 1000)] {
        let (message, mut figures) = (vec![7; len], [Vec::new(), Vec::new()]);
        for _ in 0..ROUNDS {
            figures[0].push(nanoseconds_each(times, len, || through_own(&mut own, &message, &mut own_room)));
            figures[1].push(nanoseconds_each(times, len, || through_rustls(&mut theirs, &message, &mut their_room)));
        }
        for (name, mut figures) in ["own", "rustls"].into_iter().zip(figures) {
            figures.sort_by(f64::total_cmp);
            let (least, median, most) = (figures[0], figures[ROUNDS / 2], figures[ROUNDS - 1]);
            println!("{name}: {len} bytes sealed and opened in {median:.0} ns ({least:.0} to {most:.0})");
        }
    }
    let (own, theirs) = (bytes_each(|| own_layer(connect())), bytes_each(&connect));
    println!("one end at rest: own {} bytes, rustls {} bytes", own.0, theirs.0);
}
