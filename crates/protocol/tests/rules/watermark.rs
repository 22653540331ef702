//! Which idle flows a worker keeps, for what the switches say has waited.

use std::time::Duration;

use ferry_protocol::Machine;
use ferry_wire::datagram::{Header, Renewal, Waited};
use ferry_wire::{NodeId, WorkerId};

use crate::tier::*;
use crate::workers::*;

const TIMEOUT: &str = "timeouts.udp = '2s'";

/// How many flows the worker has after a minute with no packet. All that time every switch says what has waited, given
/// how much of the minute has passed.
fn flows_left(workers: &mut Workers, who: WorkerId, waited: impl Fn(Duration) -> Waited) -> u32 {
    let began = workers.tier.now;
    for _ in 0..300 {
        workers.wait(ms(200));
        workers.renew(who);
        let (now, mut answer) = (workers.tier.now, Vec::new());
        let renewal = Renewal { clock: now, waited: waited(now - began), ..Renewal::default() };
        Header::Lease { asked_at: now }.write_with(&renewal, &mut answer);
        for switch in SWITCHES {
            let from = workers.tier.life(NodeId::Switch(switch));
            workers.machine(who).handle_datagram(now, from, &answer);
        }
    }
    let now = workers.tier.now;
    workers.machine(who).serving(now, SLOT).unwrap().flows()
}

/// B serves the slot, and its table lacks the flip. So the packet may be of that slot, and on a link to A.
#[test]
fn a_destination_keeps_its_flows_for_a_packet_that_waits_for_any_worker() {
    let left = [0, 1].map(|waits| {
        let mut workers = Workers::new(TIMEOUT);
        workers.release();
        flows_left(&mut workers, B, |passed| Waited { own: ms(0), any: passed * waits })
    });
    assert_eq!(left, [0, 1]);
}

/// The packet came as the flow opened. A wait that is shorter by half is that of one which came too late.
#[test]
fn a_flow_is_kept_for_a_packet_whose_switch_has_the_slowest_of_clocks() {
    let left = [2.0, 1.1].map(|shorter| {
        let mut workers = Workers::new(TIMEOUT);
        assert!(workers.processes(A, workers.origin(), label(SLOT, 0)));
        flows_left(&mut workers, A, |passed| {
            let wait = passed.div_f64(shorter);
            Waited { own: wait, any: wait }
        })
    });
    assert_eq!(left, [0, 1]);
}
