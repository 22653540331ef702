//! A tier on a real network stack whose paths are narrow. Each test has a network namespace of its own.

use std::net::{SocketAddr, SocketAddrV4, UdpSocket};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use etherparse::{SlicedPacket, TransportSlice};
use ferry_node::local::{Folder, Process};
use ferry_wire::api::{History, Operation, Outcome, Status};
use ferry_wire::edge::{self, VXLAN_OVERHEAD};
use ferry_wire::log::Abort;
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::{CoordinatorId, SwitchId};

use crate::rig::{Shell, eventually, take_turn};

const TIMEOUT: Duration = Duration::from_secs(10);
const INSIDE: &str = "FERRY_TEST_IS_IN_ITS_NAMESPACE";
pub const SETTINGS: &str = r#"
    switches = 1
    slots = 4
    edge.routes = [{ side = "outside", prefix = "0.0.0.0/0", via = ["127.0.0.1:4789"], mac = "02:00:00:00:00:01" }]
    local = { instances = 1, spares = 1, coordinators = 1 }
"#;

pub struct Scene {
    pub shell: Shell,
    folder: Folder,
    host: UdpSocket,
    pub switch: SocketAddr,
}

impl Scene {
    /// Runs the calling test again in a namespace, where alone this gives a tier.
    pub fn new(mtu: u16) -> Option<Self> {
        if env::var_os(INSIDE).is_none() {
            let (_turn, mut unshare) = (take_turn(), Command::new("unshare"));
            unshare.args(["--map-root-user", "--net"]).arg(env::current_exe().unwrap());
            let run = unshare.args(["--exact", thread::current().name()?]).env(INSIDE, "1").output().unwrap();
            let [out, errors] = [&run.stdout, &run.stderr].map(|bytes| String::from_utf8_lossy(bytes));
            assert!(run.status.success() && out.contains(" 1 passed"), "{out}{errors}");
            return None;
        }
        // With no segmentation offload, a filter sees each datagram as a wire would.
        sh(&format!("ip link set lo up mtu {mtu} gso_max_segs 1"));
        let (shell, host) = (Shell::new(), UdpSocket::bind("127.0.0.1:4789").unwrap());
        host.set_read_timeout(Some(TIMEOUT)).unwrap();
        shell.write("ferry.toml", &format!("mtu = {mtu}\n{SETTINGS}"));
        shell.ok("up ferry.toml");
        let folder = Folder::new(&shell.dir().join(".ferry")).unwrap();
        Some(Self { switch: folder.layout().unwrap().edge(SwitchId(0)), shell, folder, host })
    }

    /// Sends an IP packet of this size in each of some flows, and sees it come out whole.
    pub fn passes(&self, flows: u16, bytes: usize) {
        for flow in 0..flows {
            assert!(self.send(flow, bytes) == self.next_udp_payload());
        }
    }

    /// Returns the packet's payload.
    fn send(&self, flow: u16, bytes: usize) -> Vec<u8> {
        let destination = "192.0.2.1:9".parse().unwrap();
        let payload: Vec<_> = (28..bytes).map(|at| (at % 251) as u8 ^ flow as u8).collect();
        let source = SocketAddrV4::new([10, 0, 0, 1].into(), 2000 + flow);
        let (packet, mut datagram) =
            (Packet { source, destination, transport: Transport::Udp, payload: &payload }, Vec::new());
        edge::write_vxlan(&mut datagram, 1, [2; 6], &packet.to_vec());
        self.host.send_to(&datagram, self.switch).unwrap();
        payload
    }

    /// Workers also send their next hop barrier pings, which this one ignores.
    fn next_udp_payload(&self) -> Vec<u8> {
        let (mut buffer, deadline) = (vec![0; 1 << 16], Instant::now() + TIMEOUT);
        while let Some(length) = self.host.recv(&mut buffer).ok().filter(|_| Instant::now() < deadline) {
            if let Some(TransportSlice::Udp(udp)) =
                SlicedPacket::from_ip(&buffer[VXLAN_OVERHEAD..length]).unwrap().transport
            {
                return udp.payload().to_vec();
            }
        }
        panic!("the packet never came out");
    }

    /// Drops, with no ICMP, what is larger than this between the tier's nodes.
    fn black_hole(&self, mtu: u16) {
        let layout = self.folder.layout().unwrap();
        let instances = self.shell.json::<Status>("status").instances;
        let [a, b] = [0, 1].map(|id| instances[id].address.port());
        let ports = format!("{{ {a}, {b}, {} }}", layout.coordinator(CoordinatorId(0)).port());
        sh(&format!(
            "nft 'table ip narrow {{ chain in {{
                type filter hook prerouting priority 0
                udp dport 4789 accept
                meta l4proto {{ tcp, udp }} ip length > {mtu} th dport {ports} drop
                meta l4proto {{ tcp, udp }} ip length > {mtu} th sport {ports} drop
            }}; }}'"
        ));
    }
}

pub fn sh(script: &str) {
    let path = format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap());
    assert!(
        Command::new("sh").args(["-c", script]).env("PATH", path).status().unwrap().success(),
        "{script}"
    );
}

fn ip_fragments_made() -> u64 {
    let table = fs::read_to_string("/proc/net/snmp").unwrap();
    let mut rows = table.lines().map(str::split_whitespace);
    let mut columns = rows.next().unwrap().zip(rows.next().unwrap());
    columns.find(|&(name, _)| name == "FragCreates").unwrap().1.parse().unwrap()
}

#[test]
fn nothing_between_nodes_is_ip_fragmented_even_if_the_device_is_narrower_than_configured() {
    let Some(scene) = Scene::new(1500) else { return };
    (1395..=1450).for_each(|bytes| scene.passes(2, bytes));
    assert!(!scene.shell.ok("status").contains("narrow"));

    scene.shell.write("ferry.toml", &format!("mtu = 8900\n{SETTINGS}"));
    scene.shell.ok("config --set ferry.toml");
    scene.passes(100, 1450);
    eventually("the path is shown", || scene.shell.ok("status").contains("MTU 1500 to instance 0"));
    assert_eq!(ip_fragments_made(), 0);

    // Nor is what leaves the tier. This packet forbids fragments, so it is refused and the next one passes.
    scene.send(0, 4000);
    scene.passes(1, 1450);
    assert_eq!(ip_fragments_made(), 3, "only the test's own datagram may be fragmented");
}

#[test]
fn a_black_hole_stops_no_packet_move_or_table_and_is_reported() {
    let Some(scene) = Scene::new(8900) else { return };
    scene.passes(1000, 100);
    scene.shell.ok("scale 2");
    scene.black_hole(1300);
    scene.passes(20, 8000);

    let public: Vec<_> = (0..1000).map(|n| format!("198.18.{}.{}", n / 100, n % 100 + 1)).collect();
    scene.shell.ok(&format!("config add-public {}", public.join(" ")));
    let drain: Operation = scene.shell.json("drain 1");
    assert!(drain.outcome == Some(Outcome::Complete) && drain.flows_moved > 400, "{drain:?}");
    scene.passes(20, 1450);

    let shown =
        || scene.shell.ok("status").contains("MTU 1300 to instance 0 from switches 0 and instances 1");
    eventually("the path is shown", shown);
    let log = fs::read_to_string(scene.folder.output(Process::Switch(SwitchId(0)))).unwrap();
    assert!(log.lines().any(|line| line.contains("narrower") && line.contains("mtu=1300")), "{log}");

    // A path that is known to be narrower than its connection's segments costs a move nothing. A new `mtu` has it probed at once.
    scene.black_hole(1000);
    scene.shell.write("ferry.toml", &scene.shell.ok("config").replace("mtu = 8900", "mtu = 8800"));
    scene.shell.ok("config --set ferry.toml");
    let shown =
        || scene.shell.ok("status").contains("MTU 1000 to instance 1 from switches 0 and instances 0");
    eventually("the path is shown", shown);
    let stalled = || {
        let moves = scene.shell.json::<History>("history").moves;
        moves.iter().filter(|past| past.aborted == Some(Abort::Stalled)).count()
    };
    let before = stalled();
    scene.shell.ok("scale 2");
    assert_eq!(stalled(), before);
}

#[test]
fn slots_move_to_an_instance_whose_way_back_is_narrow() {
    let Some(scene) = Scene::new(8900) else { return };
    let port = scene.shell.json::<Status>("status").instances[1].address.port();
    sh(&format!(
        "nft 'table ip narrow {{ chain in {{
            type filter hook prerouting priority 0
            meta l4proto {{ tcp, udp }} ip length > 700 th sport {port} drop
        }}; }}'"
    ));
    scene.passes(100, 100);
    let scale: Operation = scene.shell.json("scale 2");
    assert!(scale.outcome == Some(Outcome::Complete) && scale.flows_moved > 0, "{scale:?}");
    scene.passes(100, 100);
}
