//! A sandbox's way out: a veth pair to the machine, whose kernel forwards its packets. No process ends its connections and
//! makes them anew, so a reset arrives as one, and what a command has sent goes on after its end.
//!
//! What keeps a sandbox closed is in its own namespace, where nothing that the machine's firewall does can remove it. The
//! pair goes with that namespace. The machine's one table stays. No other interface is made to forward, since that would
//! outlast the table, and leave the machine a router.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::process::{Command, Stdio};

use rustix::process::Pid;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

/// Of the machine's end of each pair, before its number.
const PREFIX: &str = "offshoot";
/// The /15 that is set aside for tests of networks, so it is unlikely to hide a site's own addresses.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
const PAIRS: u32 = 1 << 16;
const SETTINGS: &str = "/proc/sys/net/ipv4/conf";
const SYSTEM_PATH: &str = "/usr/sbin:/sbin:/usr/bin:/bin";

/// Of a pair, so that any packet that has reached the machine fits. What a sandbox sends is held to the usual size.
const LARGEST_PACKET: u32 = 65535;
const USUAL_PACKET: u32 = 1500;

/// By default, the kernel forgets a quiet connection within minutes if one side has shut its writing, or its window is full.
const PATIENCE: &str = "ct timeout patient { protocol tcp; l3proto ip;
    policy = { established: 432000, fin_wait: 432000, close_wait: 432000, retrans: 432000, unack: 432000, last_ack: 300 }; }";

/// The kernel takes a FIN that is sent again for the other side's, and forgets the connection two minutes later. So such a FIN
/// passes it as an URG, with the pointer that keeps its checksum right. A sender waits up to two minutes before it tries again.
const RESENT_FINS: &str = "
    add set TABLE finished { type ipv4_addr . inet_service . ipv4_addr . inet_service; flags dynamic, timeout; timeout 3m; size 1048576; }
    add chain TABLE before_HOOK { type filter hook HOOK priority -201; }
    add chain TABLE after_HOOK { type filter hook HOOK priority -199; }
    add rule TABLE before_HOOK tcp flags syn SENDER @finished delete @finished { SENDER }
    add rule TABLE before_HOOK tcp flags & (fin | urg) == fin tcp urgptr 0 SENDER @finished SWAP 0xffe0
    add rule TABLE after_HOOK tcp flags & (fin | urg) == urg tcp urgptr 0xffe0 SENDER @finished SWAP 0
    add rule TABLE after_HOOK tcp flags fin ct state established ct original ip saddr SANDBOXES update @finished { SENDER }
";

/// A sandbox can't choose its port, which could be one of the machine's own servers'.
const PORTS: &str = "32768-60999 fully-random";

/// The kernel forgets what it has masqueraded when the interface restarts, so TCP gets its address by `snat`. If none is known
/// for the next hop, the packet is masqueraded only to learn it, marked with a TTL that no forwarded one has, and dropped: the
/// sandbox sends it again. `fib` tests that the machine still has an address, and can only read it from the packet.
const MACHINES_RULES: &str = r#"
    table ip offshoot {
        PATIENCE
        map learnt { type iface_index . ipv4_addr : ipv4_addr; flags dynamic, timeout; timeout 1d; size 65535; }
        chain known_sources { }
        chain answers { type filter hook prerouting priority dstnat + 1; }
        chain forward { type filter hook forward priority filter; }
        chain sources { type nat hook postrouting priority srcnat; }
        chain lessons { type filter hook postrouting priority srcnat + 1; }
    }
    flush table ip offshoot
    add rule ip offshoot forward iifname "offshoot*" ct state invalid drop
    add rule ip offshoot forward iifname "offshoot*" meta l4proto tcp ct state new ct timeout set "patient"
    add rule ip offshoot forward iifname "offshoot*" tcp flags syn tcp option maxseg size set rt mtu
    add rule ip offshoot sources iifname "offshoot*" meta l4proto tcp jump known_sources
    add rule ip offshoot sources iifname "offshoot*" meta l4proto tcp ip saddr set HOP map @learnt \
        fib saddr type local snat to ip saddr:PORTS
    add rule ip offshoot sources iifname "offshoot*" meta l4proto tcp ip ttl set 0 delete @learnt { HOP : ip saddr }
    add rule ip offshoot sources iifname "offshoot*" meta l4proto { tcp, udp } masquerade to :PORTS
    add rule ip offshoot sources iifname "offshoot*" masquerade
    add rule ip offshoot lessons iifname "offshoot*" ip ttl 0 ip ttl set 64 add @learnt { HOP : ip saddr } drop
"#;

/// For an interface that doesn't forward. An answer has its sandbox's address again by now, and the machine sends a copy there.
const PASS_ANSWERS: &str = r#"ct direction reply ct status snat fib daddr oifname "offshoot*" dup to ip daddr drop"#;

/// Some servers trust a port below 1024 to be root's.
const OWN_RULES: &str = r#"
    table inet offshoot {
        PATIENCE
        chain input { type filter hook input priority filter; policy drop;
            iif lo accept
            ct state established,related accept
            reject
        }
        chain output { type filter hook output priority filter;
            oif lo accept
            meta nfproto ipv6 drop
            ip daddr { 0.0.0.0/8, 127.0.0.0/8, 224.0.0.0/3, CLOSED } reject
            meta l4proto { tcp, udp } ct state new th sport < 1024 reject
            meta l4proto tcp ct state new ct timeout set "patient"
        }
    }
"#;

/// Connects the namespace of this process, which nothing has entered yet, and does some more work in there.
pub(super) fn connect<T>(first: Pid, inside: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let (machines, own) = (File::open("/proc/self/ns/net")?, File::open(format!("/proc/{first}/ns/net"))?);
    let number = make_pair(first)?;
    let [gateway, address] = [0, 1].map(|side| Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + 2 * number + side));
    let name = format!("{PREFIX}{number}");
    forward_for(&name)?;
    let setting = format!("link set {name} addrgenmode none\naddress add {gateway}/31 dev {name}\nlink set {name} up");
    run("ip", &["-batch", "-"], &setting)?;
    let enter = |namespace: &File| move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network));
    enter(&own)?;
    let done = close_and_bring_up(address, gateway).and_then(|()| inside());
    enter(&machines)?;
    done
}

/// The interface's name is the lock on its addresses.
fn make_pair(first: Pid) -> io::Result<u32> {
    for number in (0..PAIRS).map(|step| (std::process::id() + step) % PAIRS) {
        let mtu = LARGEST_PACKET;
        let pair = format!("link add {PREFIX}{number} mtu {mtu} type veth peer name eth0 mtu {mtu} netns {first}");
        match run("ip", &["-batch", "-"], &pair) {
            Err(_) if fs::exists(format!("{SETTINGS}/{PREFIX}{number}"))? => {}
            made => return made.map(|_| number),
        }
    }
    Err(io::Error::other("every address for sandboxes is taken"))
}

fn forward_for(own_end: &str) -> io::Result<()> {
    let fixed =
        MACHINES_RULES.replace("PATIENCE", PATIENCE).replace("PORTS", PORTS).replace("HOP", "meta oif . rt ip nexthop");
    run(
        "nft",
        &["-f", "-"],
        &[fixed, resent_fin_rules("ip", "prerouting"), source_rules()?, answer_rule()?.unwrap_or_default()].concat(),
    )?;
    fs::write(format!("{SETTINGS}/{own_end}/forwarding"), "1")
}

fn resent_fin_rules(family: &str, hook: &str) -> String {
    let rules = RESENT_FINS.replace("TABLE", &format!("{family} offshoot")).replace("HOOK", hook);
    let rules = rules.replace("SENDER", "ip saddr . tcp sport . ip daddr . tcp dport");
    // By name, nft would write the header's length too, which the kernel may refuse.
    let rules = rules.replace("SWAP", "@th,104,8 set @th,104,8 ^ 0x21 @th,144,16 set");
    rules.replace("SANDBOXES", &format!("{FIRST_ADDRESS}/15"))
}

/// Spares the second that learning takes. An address serves its network's next hops, or all if its interface has no network.
fn source_rules() -> io::Result<String> {
    let listing = run("ip", &["-j", "-4", "address", "show", "scope", "global", "primary"], "")?;
    let (mut by_next_hop, mut by_interface) = (String::new(), String::new());
    for interface in serde_json::from_slice::<Vec<serde_json::Value>>(&listing)? {
        let Some(name) = interface["ifname"].as_str().filter(|name| is_machines_own(name)) else { continue };
        let is_tunnel = interface["flags"].as_array().is_some_and(|flags| flags.contains(&"POINTOPOINT".into()));
        let entries = interface["addr_info"].as_array().into_iter().flatten();
        let addresses =
            entries.filter_map(|it| Some((it["local"].as_str()?, it["address"].as_str(), it["prefixlen"].as_u64()?)));
        for (index, (address, peer, length)) in addresses.enumerate() {
            let start = format!("add rule ip offshoot known_sources oifname \"{name}\" meta l4proto tcp");
            let give = format!("ip saddr set {address} fib saddr . oif type local snat to {address}:{PORTS}");
            by_next_hop += &format!("{start} rt ip nexthop {}/{length} {give}\n", peer.unwrap_or(address));
            if index == 0 && (is_tunnel || length == 32) {
                by_interface += &format!("{start} {give}\n");
            }
        }
    }
    Ok(by_next_hop + &by_interface)
}

/// Answers may come in on any interface, and on one that is yet to be made. There is no rule if all of those forward.
fn answer_rule() -> io::Result<Option<String>> {
    let names = fs::read_dir(SETTINGS)?.flatten().filter_map(|entry| entry.file_name().into_string().ok());
    let is_closed =
        |name: &String| fs::read_to_string(format!("{SETTINGS}/{name}/forwarding")).is_ok_and(|it| it.trim() == "0");
    let (closed, open): (Vec<_>, Vec<_>) =
        names.filter(|name| name != "all" && is_machines_own(name)).partition(is_closed);
    let open = String::from_iter(open.iter().map(|name| format!(", \"{name}\"")));
    let others = format!("iifname != \"{PREFIX}*\" iifname != {{ \"lo\"{open} }}");
    Ok((!closed.is_empty()).then(|| format!("add rule ip offshoot answers {others} {PASS_ANSWERS}\n")))
}

/// And has a name that a rule can hold.
fn is_machines_own(interface: &str) -> bool {
    interface != "lo" && !interface.starts_with(PREFIX) && !interface.contains(['"', '*', '\\'])
}

fn close_and_bring_up(address: Ipv4Addr, gateway: Ipv4Addr) -> io::Result<()> {
    let closed =
        crate::cloud::METADATA_NETWORKS.map(|(network, mask)| format!("{network}/{}", mask.to_bits().count_ones()));
    let rules = OWN_RULES.replace("PATIENCE", PATIENCE).replace("CLOSED", &closed.join(", "));
    run(
        "nft",
        &["-f", "-"],
        &[rules, resent_fin_rules("inet", "output"), resent_fin_rules("inet", "prerouting")].concat(),
    )?;
    fs::write("/proc/sys/net/ipv4/ip_unprivileged_port_start", "0")?;
    let setting = format!(
        "link set lo up\nlink set eth0 addrgenmode none\naddress add {address}/31 dev eth0\nlink set eth0 up\n\
         route add default via {gateway} mtu {USUAL_PACKET}"
    );
    run("ip", &["-batch", "-"], &setting).map(drop)
}

/// Fails if a chain of the machine's firewall drops what it isn't told to pass, and none names the sandboxes' interfaces.
pub fn check_firewall() -> io::Result<()> {
    let listing: serde_json::Value = serde_json::from_slice(&run("nft", &["-j", "list", "ruleset"], "")?)?;
    let all = |kind| listing["nftables"].as_array().into_iter().flatten().filter_map(move |entry| entry.get(kind));
    let sends_answers = answer_rule()?.is_some();
    for chain in all("chain").filter(|it| it["policy"] == "drop") {
        let (packets, advice) = match chain["hook"].as_str() {
            Some("forward") => {
                ("forwarded", format!("`iptables -I FORWARD -i {PREFIX}+ -j ACCEPT` and the same with `-o` do"))
            }
            Some("output") if sends_answers => {
                ("outgoing", format!("`iptables -I OUTPUT -o {PREFIX}+ -j ACCEPT` does"))
            }
            _ => continue,
        };
        let is_beside =
            |rule: &&serde_json::Value| rule["family"] == chain["family"] && rule["table"] == chain["table"];
        let is_ours = |rule: &serde_json::Value| rule["expr"].to_string().contains(&format!("\"{PREFIX}*\""));
        if (chain["family"] == "ip" || chain["family"] == "inet") && !all("rule").filter(is_beside).any(is_ours) {
            return Err(io::Error::other(format!(
                "the firewall's table {} drops {packets} packets, so sandboxes would reach no other machine. Let them pass, as \
                 {advice}",
                chain["table"]
            )));
        }
    }
    Ok(())
}

/// Gives what it has printed.
fn run(program: &str, arguments: &[&str], input: &str) -> io::Result<Vec<u8>> {
    let path = std::env::var("PATH").map_or(SYSTEM_PATH.into(), |path| format!("{path}:{SYSTEM_PATH}"));
    let mut command = Command::new(program);
    command.args(arguments).env("PATH", path).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().map_err(super::container::about(&format!("`{program}` can't be started")))?;
    _ = child.stdin.take().map(|mut pipe| writeln!(pipe, "{input}"));
    let output = child.wait_with_output()?;
    let said = || String::from_utf8_lossy(&output.stderr).trim().replace('\n', "; ");
    if output.status.success() {
        Ok(output.stdout)
    } else {
        Err(io::Error::other(format!("`{program}` has failed: {}", said())))
    }
}
