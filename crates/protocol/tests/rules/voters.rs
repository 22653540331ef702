//! Which votes make a lease, and which sets of voters the log remembers.

use ferry_protocol::Machine;
use ferry_wire::NodeId;
use ferry_wire::datagram::{Header, Renewal};
use ferry_wire::log::Record;
use ferry_wire::voters::Vote;

use crate::tier::*;
use crate::workers::*;

#[test]
fn votes_in_two_sets_do_not_add_up() {
    let mut workers = Workers::unleased("");
    let mut serves_after = |switch: usize, proposed| {
        let (now, from, mut answer) =
            (workers.tier.now, workers.tier.life(NodeId::Switch(SWITCHES[switch])), Vec::new());
        Header::Lease { asked_at: now }.write_with(
            &Renewal { votes: vec![Vote { proposed, majority: 2 }], ..Renewal::default() },
            &mut answer,
        );
        workers.machine(A).handle_datagram(now, from, &answer);
        workers.poll(A);
        workers.serves(A)
    };
    assert_eq!(
        [serves_after(0, 8), serves_after(0, 8), serves_after(1, 20), serves_after(2, 20)],
        [false, false, false, true]
    );
}

#[test]
fn a_proposal_that_is_displaced_must_expire_like_any_set() {
    let mut tier = Tier::new("");
    for switch in &SWITCHES[..2] {
        tier.log(Record::VotersProposed { switches: [*switch].into() });
    }
    assert!(tier.cluster.voter_sets().any(|set| set.switches == [SWITCHES[0]].into()));
}
