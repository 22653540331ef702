//! Requests whose first try does not finish, sent to real servers with a closure in place of the leader.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ferry_protocol::receipts::{self, Receipts};
use ferry_wire::api::{Request, Response};
use ferry_wire::config::{Backend, Vip};
use ferry_wire::survey::{Answer, Sight, Step};
use ferry_wire::view::{SlotMap, SlotStatus};
use ferry_wire::{ConfigFile, CoordinatorId, Epoch, Incarnation, Owner, WorkerId};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{Client, Endpoint, Error, IDEMPOTENCY_KEY, KeySources, Method, Question, Server};
use crate::keys::{Keys, Token};

/// A follower, and then the leader.
struct Pair(TempDir, [SocketAddr; 2]);

impl Pair {
    fn new(leader: impl FnMut(Request) -> Response + Send + 'static) -> Self {
        let (keys, leader) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(leader)));
        Keys::generate(keys.path(), &[]).unwrap();
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = listeners.each_ref().map(|it| it.local_addr().unwrap());
        for (id, listener) in (0..).zip(listeners) {
            let leader = leader.clone();
            let deliver = move |Question { request, answer, .. }| match id {
                0 => _ = answer.send(Response::NotLeading(Some(CoordinatorId(1)))),
                _ => _ = answer.send(leader.lock()(request)),
            };
            let keys = KeySources::new(keys.path(), CoordinatorId(id)).unwrap();
            Server::new(keys, &addresses, Default::default(), deliver).unwrap().spawn(listener).unwrap();
        }
        Self(keys, addresses)
    }

    fn token(&self) -> String {
        Token::Operator.load(self.0.path()).unwrap()
    }

    /// To the leader, always with the same key.
    fn send(&self, method: Method, path: &str, body: Value) -> Value {
        let request = Endpoint::new(self.1[1], self.0.path(), None).unwrap().request(method, path);
        let request = request.bearer_auth(self.token()).header(IDEMPOTENCY_KEY, "key").json(&body);
        let runtime = crate::one_thread_runtime().unwrap();
        runtime.block_on(async { request.send().await.unwrap().json().await.unwrap() })
    }
}

/// Its one slot has an owner that never answers.
fn silent_tier(request: Request) -> Response {
    let owner = Some(Owner { worker: WorkerId(1), incarnation: Incarnation(1) });
    let slots = vec![SlotStatus { owner, epoch: Epoch(1), lineage: Epoch(1), moving_to: None }];
    match request {
        Request::Config => Response::Config(ConfigFile::default().resolve([1, 2]).unwrap().into()),
        Request::Slots => Response::Slots(SlotMap { version: 1, workers: vec![], slots, foreign: vec![] }),
        _ => Response::NotLeading(None),
    }
}

fn forward(port: &str) -> Vip {
    Vip::new(port.parse().unwrap(), vec![Backend::new(([172, 16, 0, 2], 22).into(), 1)])
}

#[test]
fn a_request_does_not_carry_on_the_search_for_other_ports_that_had_its_key() {
    let pair = Pair::new(silent_tier);
    for port in ["203.0.113.1:2000", "203.0.113.1:3000"] {
        let answer = pair.send(Method::PUT, &format!("/v1/vips/{port}"), json!(forward(port))).to_string();
        assert!(answer.contains("not every slot") && answer.contains(port), "{answer}");
    }
}

#[test]
fn a_client_of_a_follower_is_told_that_the_leader_cannot_finish_a_search() {
    let (pair, port) = (Pair::new(silent_tier), "203.0.113.1:2000");
    let client = Client::new(&pair.1[..1], pair.0.path(), pair.token()).unwrap().with_timeout(Duration::ZERO);
    // On a busy machine a try may time out.
    let mut answers = (0..5).map(|_| client.add_vip(port.parse().unwrap(), &forward(port)));
    assert!(answers.any(|it| matches!(it, Err(Error::Rejected(why)) if why.contains("--force"))));
}

#[test]
fn a_search_that_makes_progress_outlasts_its_clients_patience() {
    let pair = Pair::new(|request| match (silent_tier(request.clone()), request) {
        (Response::Slots(map), _) => Response::Slots(SlotMap { slots: vec![map.slots[0]; 300], ..map }),
        (_, Request::Query(..)) => {
            std::thread::sleep(Duration::from_millis(20));
            let sight = Sight::Walked(Step::default());
            Response::Answer(Answer { incarnation: Incarnation(1), version: 1, sight })
        }
        (_, Request::EditVip { .. }) => Response::Rejected("the search is over".into()),
        (response, _) => response,
    });
    let (client, port) =
        (Client::new(&pair.1[..1], pair.0.path(), pair.token()).unwrap(), "203.0.113.1:2000");
    let answer = client.with_timeout(Duration::from_secs(4)).add_vip(port.parse().unwrap(), &forward(port));
    assert_eq!(answer.err().unwrap().to_string(), "the search is over");
}

#[test]
fn a_kill_whose_leader_is_replaced_after_the_walk_does_not_walk_again() {
    let (walks, mut logged, mut is_deposed) = (Arc::new(AtomicUsize::new(0)), Receipts::default(), false);
    let counted = walks.clone();
    let pair = Pair::new(move |request| match request {
        _ if std::mem::take(&mut is_deposed) => Response::NotLeading(None),
        Request::Query(..) => {
            is_deposed = counted.fetch_add(1, Relaxed) == 0;
            Response::NotLeading(None)
        }
        Request::Kill { outcome, .. } => {
            if let Some(killed) = outcome.filter(|_| logged.recall(&request).is_none()) {
                logged.add(receipts::receipt(&request, &ferry_wire::log::Verdict::Killed(killed)).unwrap());
            }
            Response::Killed(logged.recall(&request).as_ref().map(receipts::killed))
        }
        _ => silent_tier(request),
    });
    let answer = pair.send(Method::POST, "/v1/flows/kill", json!({ "select": { "port": 443 } }));
    assert!(walks.load(Relaxed) <= 1 && answer["unseen"] == json!([0]), "{walks:?} walks: {answer}");
}

#[test]
fn a_kill_walks_though_its_waits_for_the_log_add_up_to_more_than_a_turn() {
    let walks = Arc::new(AtomicUsize::new(0));
    let counted = walks.clone();
    let pair = Pair::new(move |request| {
        if matches!(request, Request::Query(..)) {
            counted.fetch_add(1, Relaxed);
        } else if counted.load(Relaxed) == 0 {
            std::thread::sleep(Duration::from_millis(410));
        }
        match request {
            Request::Kill { outcome, .. } => Response::Killed(outcome),
            _ => silent_tier(request),
        }
    });
    let answer = pair.send(Method::POST, "/v1/flows/kill", json!({ "select": { "port": 443 } }));
    assert_eq!(walks.load(Relaxed), 1, "{answer}");
}
