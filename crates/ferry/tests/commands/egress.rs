//! How packets leave a worker: from which ports, and what one slow link costs the others.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddrV4, TcpStream, UdpSocket};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{fs, thread};

use etherparse::{SlicedPacket, TransportSlice};
use ferry_node::local::Process;
use ferry_wire::InstanceId;
use ferry_wire::api::Status;
use ferry_wire::edge::{self, VXLAN_OVERHEAD};
use ferry_wire::packet::build::{Packet, Transport};

use crate::narrow::{SETTINGS, Scene, sh};
use crate::rig::eventually;

const SECOND_ROUTE: &str = r#"{ side = "outside", prefix = "198.51.100.0/24", via = ["127.0.0.1:4790"], mac = "02:00:00:00:00:02" }"#;

/// A next hop beside the scene's own.
struct SecondHop {
    sender: UdpSocket,
    /// The outer source port, the flow and the number of each packet.
    arrivals: Receiver<(u16, u16, u16)>,
}

impl SecondHop {
    fn new(scene: &Scene) -> Self {
        let (socket, (arrive, arrivals)) = (UdpSocket::bind("0.0.0.0:4790").unwrap(), mpsc::channel());
        let (sender, mut buffer) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 2000]);
        sender.connect(scene.switch).unwrap();
        thread::spawn(move || {
            while let Ok((length, from)) = socket.recv_from(&mut buffer) {
                let packet = SlicedPacket::from_ip(&buffer[VXLAN_OVERHEAD..length]).unwrap();
                if let Some(TransportSlice::Udp(udp)) = packet.transport {
                    let word = |at: usize| u16::from_be_bytes([udp.payload()[at], udp.payload()[at + 1]]);
                    arrive.send((from.port(), word(0), word(2))).ok();
                }
            }
        });
        let settings = SETTINGS.replace("edge.routes = [", &format!("edge.routes = [{SECOND_ROUTE}, "));
        scene.shell.write("ferry.toml", &format!("mtu = 1500\n{settings}"));
        scene.shell.ok("config --set ferry.toml");
        eventually("the worker has the route", || scene.shell.ok("status").contains("127.0.0.1:4790"));
        Self { sender, arrivals }
    }

    fn send(&self, flow: u16, number: u16, bytes: usize) {
        self.send_to(1, flow, number, bytes);
    }

    fn send_to(&self, host: u8, flow: u16, number: u16, bytes: usize) {
        let mut payload = [flow.to_be_bytes(), number.to_be_bytes()].concat();
        payload.resize(bytes, 0);
        let source = SocketAddrV4::new([10, 0, 0, 2].into(), 2000 + flow);
        let destination = SocketAddrV4::new([198, 51, 100, host].into(), 9);
        let packet = Packet { source, destination, transport: Transport::Udp, payload: &payload };
        let mut datagram = Vec::new();
        edge::write_vxlan(&mut datagram, 1, [2; 6], &packet.to_vec());
        self.sender.send(&datagram).unwrap();
    }
}

#[test]
fn egress_has_four_source_ports_and_each_flow_keeps_to_one() {
    let Some(scene) = Scene::new(1500) else { return };
    let (hop, mut ports) = (SecondHop::new(&scene), BTreeMap::new());
    for number in 0..400 {
        hop.send(number % 100, number, 100);
        let (port, flow, _) = hop.arrivals.recv_timeout(Duration::from_secs(10)).unwrap();
        assert_eq!(*ports.entry(flow).or_insert(port), port);
    }
    assert_eq!(BTreeSet::from_iter(ports.values()).len(), 4);
}

#[test]
fn a_slow_link_drops_its_own_packets_and_holds_up_no_others() {
    let Some(scene) = Scene::new(1500) else { return };
    let hop = SecondHop::new(&scene);
    // The shaper's own queue has room for everything, so only the worker can drop.
    sh("tc qdisc add dev lo root handle 1: htb &&
        tc class add dev lo parent 1: classid 1:1 htb rate 3mbit &&
        tc qdisc add dev lo parent 1:1 pfifo limit 10000 &&
        tc filter add dev lo parent 1: protocol ip u32 match ip dport 4790 0xffff flowid 1:1");
    // The link needs over ten seconds for these. Each of the neighbour's packets is awaited, and is behind some of them.
    for round in 0..100 {
        (0..40).for_each(|at| hop.send(at % 8, round * 40 + at, [1300, 1300, 700][usize::from(at % 3)]));
        scene.passes(1, 100);
    }
    let arrived = hop.arrivals.try_iter().count();
    assert!((1..2000).contains(&arrived), "the neighbour waited for {arrived} of the slow link's packets");
    let said = "instance 0 drops packets for 127.0.0.1:4790: its host's link is the limit";
    eventually("the link is named", || scene.shell.ok("status").contains(said));
    eventually("it is no longer named", || !scene.shell.ok("status").contains("full link"));
}

/// Its process id.
fn first_instance(scene: &Scene) -> String {
    let processes = fs::read_to_string(scene.shell.dir().join(".ferry/processes")).unwrap();
    let name = format!("{} ", Process::Instance(InstanceId(0)));
    processes.lines().find_map(|line| line.strip_prefix(&name)?.split(' ').next()).unwrap().into()
}

/// Each of the routes has four paths, and the callers never say a word.
#[test]
fn neither_paths_nor_strangers_take_all_of_an_instances_descriptors() {
    const LIMIT: usize = 256;
    let Some(scene) = Scene::new(1500) else { return };
    let route = |host: u8| {
        SECOND_ROUTE.replace(".0/24", &format!(".{host}/32")).replace("127.0.0.1", &format!("127.0.1.{host}"))
    };
    let (hop, routes) = (SecondHop::new(&scene), Vec::from_iter((1..=100).map(route)).join(", "));
    let pid = first_instance(&scene);
    sh(&format!("prlimit --pid {pid} --nofile={LIMIT}:{LIMIT}"));
    let settings = SETTINGS.replace("edge.routes = [", &format!("edge.routes = [{routes}, "));
    scene.shell.write("ferry.toml", &format!("mtu = 1500\n{settings}"));
    scene.shell.ok("config --set ferry.toml");
    eventually("the worker has the routes", || scene.shell.ok("status").contains("127.0.1."));

    let worker = scene.shell.json::<Status>("status").instances[0].address;
    let _strangers = Vec::from_iter((0..LIMIT).map(|_| TcpStream::connect(worker).unwrap()));
    for flow in 0..1000 {
        hop.send_to(1 + (flow % 100) as u8, flow, 0, 100);
        assert_eq!(hop.arrivals.recv_timeout(Duration::from_secs(10)).unwrap().1, flow);
        let open = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
        assert!(open < LIMIT - 16, "{open} descriptors are open");
    }
}

fn lay_a_cable() {
    // The rules make this host's packets take the cable, though the address is its own.
    sh("ip link add card type veth peer name router && ip link set card up && ip link set router up &&
        ip address add 10.9.0.1/32 dev card && ip address add 10.9.0.2/32 dev router &&
        cd /proc/sys/net/ipv4/conf && echo 1 | tee all/accept_local all/route_localnet && echo 0 | tee */rp_filter &&
        echo 2 > card/arp_announce && ip route add 10.9.0.2 dev card table 9 &&
        ip rule add pref 1 iif lo ipproto udp table 9 && ip rule add pref 2 table local && ip rule del pref 0");
}

fn hop_behind_a_cable(scene: &Scene) -> SecondHop {
    let hop = SecondHop::new(scene);
    lay_a_cable();
    let route = SECOND_ROUTE.replace("127.0.0.1", "10.9.0.2");
    let settings = SETTINGS.replace("edge.routes = [", &format!("edge.routes = [{route}, "));
    scene.shell.write("ferry.toml", &format!("mtu = 1500\n{settings}"));
    scene.shell.ok("config --set ferry.toml --force");
    eventually("the worker has the route", || scene.shell.ok("status").contains("10.9.0.2:4790"));
    hop
}

/// The next hop is at the far end of a cable. It answers no ARP for a while, as if the request had been lost with the carrier.
#[test]
fn packets_wait_in_the_worker_while_the_host_has_lost_their_next_hops_link_address() {
    let Some(scene) = Scene::new(1500) else { return };
    let hop = hop_behind_a_cable(&scene);
    let next = || hop.arrivals.recv_timeout(Duration::from_secs(10)).expect("a packet was lost").2;
    hop.send(0, 0, 100);
    assert_eq!(next(), 0);

    // So short a queue is overrun by one path, as the usual one is by several.
    sh("echo 8192 > /proc/sys/net/ipv4/neigh/card/unres_qlen_bytes && ip link set router arp off &&
        ip neighbour flush dev card");
    (1..=50).for_each(|number| hop.send(0, number, 100));
    scene.passes(1, 100);
    assert_eq!(hop.arrivals.try_iter().count(), 0, "the next hop needs no ARP");
    sh("ip link set router arp on");
    (1..=50).for_each(|number| assert_eq!(next(), number));
}

#[test]
fn none_is_lost_when_the_kernel_gives_up_on_the_link_address() {
    let Some(scene) = Scene::new(1500) else { return };
    let hop = hop_behind_a_cable(&scene);
    let next = || hop.arrivals.recv_timeout(Duration::from_secs(10)).expect("all the rest are gone").2;
    hop.send(0, 0, 100);
    assert_eq!(next(), 0);

    // The kernel now gives up after 0.3 s, and not after 3 s.
    sh("echo 100 > /proc/sys/net/ipv4/neigh/card/retrans_time_ms && ip link set router arp off &&
        ip neighbour flush dev card");
    (1..=50).for_each(|number| hop.send(0, number, 100));
    scene.passes(1, 100);
    thread::sleep(Duration::from_millis(1500));
    sh("ip link set router arp on");
    (1..=50).for_each(|number| assert_eq!(next(), number));
}

/// Other routes have taken every descriptor that paths may have.
#[test]
fn nor_on_a_path_that_has_no_socket_of_its_own() {
    let Some(scene) = Scene::new(1500) else { return };
    scene.shell.ok("scale 1");
    let hop = SecondHop::new(&scene);
    sh(&format!("prlimit --pid {} --nofile=256:256", first_instance(&scene)));
    let route =
        |host: u8, via: &str| SECOND_ROUTE.replace(".0/24", &format!(".{host}/32")).replace("127.0.0.1", via);
    let mut routes = Vec::from_iter((2..=101).map(|host| route(host, &format!("127.0.1.{host}"))));
    let configure = |routes: &[String], shown: &str| {
        let settings =
            SETTINGS.replace("edge.routes = [", &format!("edge.routes = [{}, ", routes.join(", ")));
        scene.shell.write("ferry.toml", &format!("mtu = 1500\n{settings}"));
        scene.shell.ok("config --set ferry.toml --force");
        eventually("the worker has the routes", || scene.shell.ok("status --json").contains(shown));
    };
    configure(&routes, "127.0.1.");
    let next = || hop.arrivals.recv_timeout(Duration::from_secs(10)).expect("a packet was lost").2;
    for flow in 1..1000 {
        hop.send_to(2 + (flow % 100) as u8, flow, 0, 100);
        next();
    }
    lay_a_cable();
    routes.push(route(1, "10.9.0.2"));
    configure(&routes, "10.9.0.2:4790");
    hop.send(0, 0, 100);
    assert_eq!(next(), 0);

    sh("cd /proc/sys/net/ipv4/neigh/card && echo 8192 > unres_qlen_bytes && echo 100 > retrans_time_ms &&
        ip link set router arp off && ip neighbour flush dev card");
    (1..=50).for_each(|number| hop.send(0, number, 100));
    thread::sleep(Duration::from_millis(1500));
    sh("ip link set router arp on");
    (1..=50).for_each(|number| assert_eq!(next(), number));
}

#[test]
fn an_instance_that_is_told_to_exit_first_sends_what_waits_for_arp() {
    let Some(scene) = Scene::new(1500) else { return };
    scene.shell.ok("scale 1");
    let hop = hop_behind_a_cable(&scene);
    let next = || hop.arrivals.recv_timeout(Duration::from_secs(10)).expect("it has exited with them").2;
    hop.send(0, 0, 100);
    assert_eq!(next(), 0);

    sh("echo 100 > /proc/sys/net/ipv4/neigh/card/retrans_time_ms && ip link set router arp off &&
        ip neighbour flush dev card");
    (1..=50).for_each(|number| hop.send(0, number, 100));
    scene.passes(1, 100);
    sh(&format!("kill -TERM {}", first_instance(&scene)));
    thread::sleep(Duration::from_secs(3));
    sh("ip link set router arp on");
    (1..=50).for_each(|number| assert_eq!(next(), number));
    eventually("it has left", || {
        scene.shell.json::<Status>("status").instances.iter().all(|it| it.id.0 != 0)
    });
}
