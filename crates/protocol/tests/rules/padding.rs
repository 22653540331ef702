//! Which next hops are sent padded edge bundles.

use ferry_protocol::{Machine, Switch};
use ferry_wire::NodeId;
use ferry_wire::datagram::Header;
use ferry_wire::edge::{self, BUNDLE_HEADER, PADDED_BUNDLE_HEADER};
use ferry_wire::packet::{Protocol, icmp, ipv4};

use crate::tier::*;
use crate::workers::*;

const BURST: u32 = 600;

struct Dialogue {
    workers: Workers,
    switch: Switch,
    sent: u32,
}

impl Dialogue {
    fn new() -> Self {
        let workers = Workers::new(&format!("{ROUTE}\nbundled = true"));
        let mut switch = Switch::new(SWITCHES[0], applicant(0), 1);
        workers.tier.order(&mut switch, workers.tier.table());
        Self { workers, switch, sent: 0 }
    }

    /// The answer to A's next ping reaches the switch from this host, in a bundle with this header.
    fn answer(&mut self, host: u8, header: [u8; 4]) {
        let Self { workers, switch, .. } = self;
        let ping = |_| {
            workers.tier.now = workers.tier.now + ms(1);
            workers.renew(A).egress.iter().next().map(|(_, datagram)| datagram.to_vec())
        };
        let ping = (0..3000).find_map(ping).unwrap();
        assert!(ping.starts_with(&BUNDLE_HEADER));
        let (vni, mut echo) =
            edge::packets(&ping).map(|it| it.unwrap()).map(|it| (it.0, it.1.to_vec())).next().unwrap();
        echo[size_of::<ipv4::Header>()] = icmp::ECHO_REPLY;
        let (now, mut answer) = (workers.tier.now, header.to_vec());
        edge::write_bundled(&mut answer, vni, &echo);
        switch.handle_edge(now, now, ([127, 0, 0, host], 9).into(), &answer);
        let (out, from) = (workers.tier.poll(switch), workers.tier.life(NodeId::Switch(SWITCHES[0])));
        let is_answer = |(_, it): &(_, &[u8])| matches!(Header::read(it), Ok((Header::BarrierPing, _)));
        workers.machine(A).handle_datagram(now, from, out.datagrams.iter().find(is_answer).unwrap().1);
    }

    /// Whether the full bundles of a burst are padded. All its packets must leave either way.
    fn is_padded(&mut self) -> bool {
        let (workers, mut bundles) = (&mut self.workers, Vec::new());
        for place in self.sent..self.sent + BURST {
            workers.receive(A, workers.origin(), label(SLOT, place));
        }
        self.sent += BURST;
        for _ in 0..20 {
            bundles.extend(workers.renew(A).egress.iter().map(|(_, bundle)| bundle.to_vec()));
            workers.tier.now = workers.tier.now + ms(1);
        }
        let packets =
            bundles.iter().flat_map(|it| edge::packets(it)).map(|it| ipv4::split(it.unwrap().1).unwrap());
        assert_eq!(packets.filter(|(ip, ..)| ip.protocol == Protocol::Udp as u8).count(), BURST as usize);
        bundles.iter().any(|it| edge::may_be_padded(it))
    }
}

#[test]
fn bundles_are_padded_only_while_the_next_hop_itself_answers_in_that_version() {
    let mut dialogue = Dialogue::new();
    assert!(!dialogue.is_padded());
    let answers =
        [(1, BUNDLE_HEADER), (2, PADDED_BUNDLE_HEADER), (1, PADDED_BUNDLE_HEADER), (1, BUNDLE_HEADER)];
    let padded = answers.map(|(host, header)| {
        dialogue.answer(host, header);
        dialogue.is_padded()
    });
    assert_eq!(padded, [false, false, true, false]);
}

// Known issue: journal/bugs/bundle-downgrade.md
/// The next hop is rolled back just after its answer, and has yet to get another ping.
#[test]
#[should_panic(expected = "it cannot read these bundles")]
fn a_next_hop_that_goes_back_to_the_first_version_can_read_all_that_it_is_sent() {
    let mut dialogue = Dialogue::new();
    dialogue.answer(1, PADDED_BUNDLE_HEADER);
    assert!(!dialogue.is_padded(), "it cannot read these bundles");
}
