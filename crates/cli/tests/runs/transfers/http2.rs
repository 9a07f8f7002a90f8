//! Downloads from a server that speaks HTTP/2, where a client says how much it may be sent unread.

use crate::support::*;
use std::process::{Command, Output};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;
use tokio_rustls::rustls::{ServerConfig, crypto};

static BODY: [u8; 4 * MIB] = [0; 4 * MIB];

/// Answers every request with [`BODY`]. Gives its URL and the last request's window, and puts its certificate in `cert.pem`.
fn serve(folder: &Folder) -> (String, Arc<AtomicUsize>) {
    let own = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    folder.write("cert.pem", own.cert.pem());
    let key = PrivatePkcs8KeyDer::from(own.signing_key.serialize_der());
    let builder = ServerConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut config = builder.with_single_cert(vec![own.cert.der().clone()], key.into()).unwrap();
    config.alpn_protocols = vec![b"h2".into()];
    let tls = TlsAcceptor::from(Arc::new(config));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = runtime.block_on(async { socket.listen(1024) }).unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let window = Arc::<AtomicUsize>::default();
    let noted = window.clone();
    let accept = async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(answer(tls.accept(socket), noted.clone()));
        }
    };
    std::thread::spawn(move || runtime.block_on(accept));
    (url, window)
}

fn trusting(command: &mut Command) -> Output {
    command.envs([("SSL_CERT_FILE", "cert.pem"), ("NO_PROXY", "127.0.0.1")]).output().unwrap()
}

async fn answer(secured: tokio_rustls::Accept<tokio::net::TcpStream>, window: Arc<AtomicUsize>) -> Option<()> {
    let stream = secured.await.ok()?;
    stream.get_ref().0.set_nodelay(true).ok()?;
    let mut connection =
        h2::server::Builder::new().max_send_buffer_size(BODY.len()).handshake::<_, &[u8]>(stream).await.ok()?;
    loop {
        let (_, mut reply) = connection.accept().await?.ok()?;
        let head = http::Response::builder().header("etag", "\"1\"").header("content-length", BODY.len());
        let mut body = reply.send_response(head.body(()).unwrap(), false).ok()?;
        body.reserve_capacity(BODY.len());
        window.store(body.capacity(), SeqCst);
        body.send_data(&BODY, true).ok()?;
    }
}

#[test]
fn the_answers_that_a_wide_try_keeps_open_fit_in_its_memory() {
    let folder = Folder::new();
    let (url, _) = serve(&folder);
    let item = format!(r#"{{ let got = try {{ read("{url}/{{n}}") | sha256() }}; got.value ?? "missing" }}"#);
    let body = format!(r#"range(200) | each(n => {item}, width: 200) | filter(sum => sum != "missing") | count()"#);
    folder.write("p.flow", format!("treatment main() {{ {body} | to_string() | bytes() | stdout() }}"));
    let peak = "import resource, subprocess, sys
subprocess.check_call(sys.argv[1:]); print('', resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)";
    let mut command = folder.command("python3");
    command.args(["-c", peak, &crate::places::binary()]).args("run p.flow --memory 64MiB --timeout 5m".split(' '));
    let output = trusting(&mut command);
    let peak_kib = str::from_utf8(&output.stdout).unwrap().strip_prefix("200 ").map(|it| it.trim().parse().unwrap());
    assert!(peak_kib.is_some_and(|kib: usize| kib <= 64 << 10), "{output:?}");
}

#[test]
fn a_slow_server_gathers_few_connections_from_a_wide_try() {
    use std::io::{BufRead, BufReader, Write};
    let (folder, listener) = (Folder::new(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (accepted, sockets) = std::sync::mpsc::channel();
    std::thread::spawn(move || listener.incoming().flatten().try_for_each(|socket| accepted.send(socket)));
    let body = format!(
        r#"range(40) | each(n => try {{ read("{url}/{{n}}") | count() }}.ok, width: 40) | count() | to_json()"#
    );
    let run = folder.start_body(&format!(r#"{body} | write("out")"#), "--memory 64MiB");
    let mut asked = 0;
    while asked < 40 {
        // It answers only when no more requests come.
        let mut waiting = vec![sockets.recv_timeout(std::time::Duration::from_secs(120)).unwrap()];
        waiting.extend(std::iter::from_fn(|| sockets.recv_timeout(std::time::Duration::from_millis(500)).ok()));
        assert!(waiting.len() <= 17, "{} requests were under way", waiting.len());
        asked += waiting.len();
        for mut socket in waiting {
            BufReader::new(&socket).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).for_each(drop);
            socket.write_all(b"HTTP/1.1 404 X\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").unwrap();
        }
    }
    run.succeeds();
    assert_eq!(folder.text("out").trim(), "40");
}

#[test]
fn a_download_in_a_try_may_be_sent_as_much_at_once_as_any_other() {
    let windows = [r#"read("URL") | count()"#, r#"unwrap((try { read("URL") | count() }).value)"#].map(|count| {
        let folder = Folder::new();
        let (url, window) = serve(&folder);
        let count = count.replace("URL", &url);
        folder.write("p.flow", format!("treatment main() {{ {count} | to_string() | bytes() | stdout() }}"));
        let output = trusting(folder.command(&crate::places::binary()).args(["run", "p.flow"]));
        assert_eq!(output.stdout, BODY.len().to_string().as_bytes(), "{output:?}");
        window.load(SeqCst)
    });
    assert!(windows[0] > 64 << 10 && windows[1] == windows[0], "{windows:?}");
}
