//! Real servers and clients, with a closure in place of the coordinator's state machine.

use std::io::Write;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use ferry_wire::api::{Goal, History, Plan, Request, Response};
use ferry_wire::survey::{Answer, Conflict, Sight};
use ferry_wire::view::{SlotMap, SlotStatus};
use ferry_wire::{CoordinatorId, Epoch, Incarnation, Owner, SlotId, WorkerId};
use parking_lot::Mutex;
use reqwest::Method;
use tempfile::TempDir;

use super::*;
use crate::keys::{Keys, Token};

struct Rig {
    keys: TempDir,
    addresses: Vec<SocketAddr>,
    /// What reached the state machines, in order.
    asked: Arc<Mutex<Vec<(u8, Request)>>>,
    shown: Arc<Mutex<Vec<Token>>>,
}

impl Rig {
    /// Two coordinators. `answer` is told which is asked, and how many questions came before.
    fn new(answer: fn(u8, usize) -> Response) -> Self {
        let keys = tempfile::tempdir().unwrap();
        Keys::generate(keys.path(), &[]).unwrap();
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = listeners.iter().map(|listener| listener.local_addr().unwrap()).collect();
        let rig = Self { keys, addresses, asked: Arc::default(), shown: Arc::default() };
        for (id, listener) in (0..).zip(listeners) {
            let (asked, shown) = (rig.asked.clone(), rig.shown.clone());
            let deliver = move |question: Question| {
                shown.lock().push(question.shown);
                let mut asked = asked.lock();
                question.answer.send(answer(id, asked.len())).ok();
                asked.push((id, question.request));
            };
            Server::new(
                KeySources::new(rig.keys.path(), CoordinatorId(id)).unwrap(),
                &rig.addresses,
                Default::default(),
                deliver,
            )
            .unwrap()
            .spawn(listener)
            .unwrap();
        }
        rig
    }

    fn token(&self, token: Token) -> String {
        token.load(self.keys.path()).unwrap()
    }

    /// A client that knows only coordinator 0.
    fn client(&self, token: String) -> Client {
        Client::new(&self.addresses[..1], self.keys.path(), token).unwrap()
    }

    fn send(&self, method: Method, path: &str, token: &str, body: &'static str) -> (u16, serde_json::Value) {
        let request = Endpoint::new(self.addresses[0], self.keys.path(), None).unwrap().request(method, path);
        let request = request.bearer_auth(token).header("content-type", "application/json").body(body);
        crate::one_thread_runtime().unwrap().block_on(async {
            let response = request.send().await.unwrap();
            (response.status().as_u16(), response.json().await.unwrap())
        })
    }
}

fn no_history(_: u8, _: usize) -> Response {
    Response::History(History::default())
}

#[test]
fn a_follower_waits_out_an_election_and_passes_on_one_key() {
    let rig = Rig::new(|id, asked| match id {
        _ if asked < 2 => Response::NotLeading(None),
        0 => Response::NotLeading(Some(CoordinatorId(1))),
        _ if asked < 5 => Response::NotLeading(Some(CoordinatorId(0))),
        _ => Response::Rejected("the leader's reason".into()),
    });
    let (status, body) =
        rig.send(Method::POST, "/v1/operations?force=true", &rig.token(Token::Operator), r#"{"scale":5}"#);
    assert_eq!((status, body["error"].as_str()), (409, Some("the leader's reason")));

    let (who, requests): (Vec<_>, Vec<_>) = rig.asked.lock().drain(..).unzip();
    assert_eq!(who, [0, 0, 0, 1, 0, 1]);
    assert!(matches!(&requests[0], Request::Begin { goal: Goal::Scale(5), force: true, key: Some(_) }));
    assert!(requests.iter().all(|request| *request == requests[0]));
}

#[test]
fn a_dry_run_that_moves_flows_past_a_next_hop_is_refused_unless_forced() {
    let rig = Rig::new(|_, _| {
        let ignored = Some("next hop 192.0.2.1:4789 does not answer instance 2".into());
        Response::Plan(Plan {
            serving: Vec::new(),
            transfers: Vec::new(),
            overload: None,
            ignored,
            warning: None,
        })
    });
    let client = rig.client(rig.token(Token::Viewer));
    let refusal = client.dry_run(Goal::Scale(3)).unwrap_err();
    assert!(
        matches!(&refusal, Error::Rejected(why) if why.contains("192.0.2.1:4789") && why.contains("--force"))
    );
    assert!(client.with_force(true).dry_run(Goal::Scale(3)).unwrap().ignored.is_some());
}

#[test]
fn the_leader_is_told_whose_request_it_is_even_through_a_follower() {
    let rig = Rig::new(|id, _| match id {
        0 => Response::NotLeading(Some(CoordinatorId(1))),
        _ => Response::Rejected("no plan".into()),
    });
    for token in [Token::Operator, Token::Viewer] {
        assert_eq!(rig.send(Method::POST, "/v1/plans", &rig.token(token), r#"{"scale":5}"#).0, 409);
        assert_eq!(std::mem::take(&mut *rig.shown.lock()), [token; 2]);
    }
}

#[test]
fn a_client_gets_past_a_frozen_coordinator() {
    let rig = Rig::new(no_history);
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = [frozen.local_addr().unwrap(), rig.addresses[1]];
    Client::new(&addresses, rig.keys.path(), rig.token(Token::Viewer)).unwrap().history().unwrap();
}

#[test]
fn a_conflict_is_told_even_if_the_leader_is_lost_before_the_audit_is_whole() {
    const CLAIMANT: Owner = Owner { worker: WorkerId(1), incarnation: Incarnation(1) };
    const OWNER: Owner = Owner { worker: WorkerId(2), ..CLAIMANT };
    // The slots, the worker's claims, a walk that gets no answer, and the slots again.
    let rig = Rig::new(|_, asked| match asked {
        0 | 3 => {
            let slot = SlotStatus { owner: Some(OWNER), epoch: Epoch(1), lineage: Epoch(1), moving_to: None };
            Response::Slots(SlotMap {
                version: 1,
                workers: vec![CLAIMANT],
                slots: vec![slot],
                foreign: vec![],
            })
        }
        1 => {
            let sight = Sight::Claims(vec![SlotId(0)]);
            Response::Answer(Answer { incarnation: CLAIMANT.incarnation, version: 1, sight })
        }
        _ => Response::NotLeading(None),
    });
    let audit = rig.client(rig.token(Token::Viewer)).with_timeout(Duration::from_secs(1)).audit().unwrap();
    let conflict = Conflict::SecondOwner { slot: SlotId(0), owner: OWNER, claimant: CLAIMANT };
    assert_eq!((Vec::from_iter(audit.conflicts), audit.unseen), (vec![conflict], vec![SlotId(0)]));
}

#[test]
fn every_documented_endpoint_needs_a_token_and_every_change_the_operators() {
    let rig = Rig::new(no_history);
    let (_, document) = rig.send(Method::GET, "/openapi.json", "", "");
    let mut closed_to_viewers = Vec::new();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let send = |token: &str| rig.send(method.clone(), &path.replace("{id}", "1"), token, "").0;
            rig.asked.lock().clear();
            assert_eq!([send(""), send(&rig.token(Token::Operator)[1..])], [401; 2], "{method} {path}");
            assert!(rig.asked.lock().is_empty());
            if send(&rig.token(Token::Viewer)) == 403 {
                assert!(rig.asked.lock().is_empty());
                closed_to_viewers.push(format!("{method} {path}"));
            }
        }
    }
    closed_to_viewers.sort();
    assert_eq!(
        closed_to_viewers,
        [
            "DELETE /v1/tenants/{name}",
            "DELETE /v1/vips/{vip}",
            "DELETE /v1/vips/{vip}/backends/{backend}",
            "GET /v1/config",
            "PATCH /v1/vips/{vip}",
            "PATCH /v1/vips/{vip}/backends/{backend}",
            "POST /v1/cancel",
            "POST /v1/config/check",
            "POST /v1/confirm",
            "POST /v1/flows/kill",
            "POST /v1/init",
            "POST /v1/instances/{id}/forget",
            "POST /v1/operations",
            "POST /v1/switches/{id}/forget",
            "POST /v1/upgrade/finalize",
            "PUT /v1/config",
            "PUT /v1/tenants/{name}",
            "PUT /v1/vips/{vip}",
            "PUT /v1/vips/{vip}/backends/{backend}"
        ]
    );
}

#[test]
fn a_client_shows_its_token_to_no_other_tier() {
    let (ours, theirs) = (Rig::new(no_history), Rig::new(no_history));
    let client = Client::new(&theirs.addresses, ours.keys.path(), theirs.token(Token::Operator)).unwrap();
    assert!(matches!(client.with_timeout(Duration::ZERO).history(), Err(Error::Unreachable(_))));
}

#[test]
fn malformed_requests_get_a_reason_and_reach_no_machine() {
    let rig = Rig::new(no_history);
    for (method, path, body, status, reason) in [
        (Method::POST, "/v1/operations", r#"{"scale":-1}"#, 400, "scale"),
        (Method::POST, "/v1/operations", r#"{"grow":1}"#, 400, "expected one of `scale`"),
        (Method::POST, "/v1/plans", "{", 400, "JSON"),
        (Method::PUT, "/v1/config", r#"{"config":{"slot":1}}"#, 400, "unknown field `slot`"),
        (Method::GET, "/v1/operations/last", "", 400, "last"),
        (Method::DELETE, "/v1/status", "", 405, "openapi"),
        (Method::GET, "/v2/status", "", 404, "openapi"),
    ] {
        let (got, problem) = rig.send(method, path, &rig.token(Token::Operator), body);
        assert!(
            got == status && problem["error"].as_str().unwrap().contains(reason),
            "{path}: {got} {problem}"
        );
    }
    assert!(rig.asked.lock().is_empty());
}

#[test]
fn idle_and_babbling_connections_lock_nobody_out() {
    let rig = Rig::new(no_history);
    let crowd = (0..server::MAX_CONNECTIONS + 50).map(|_| TcpStream::connect(rig.addresses[0]).unwrap());
    let mut crowd: Vec<_> = crowd.collect();
    for connection in crowd.iter_mut().rev().take(20) {
        connection.write_all(&crate::keys::random::<512>()).unwrap();
    }
    // Less than it takes for the crowd to time out.
    rig.client(rig.token(Token::Viewer)).with_timeout(bounds::READ_TIMEOUT / 2).history().unwrap();
}

/// One coordinator, whose questions the test answers when it likes.
struct SlowLeader {
    keys: TempDir,
    address: SocketAddr,
    questions: mpsc::Receiver<Question>,
}

impl SlowLeader {
    fn new() -> Self {
        let keys = tempfile::tempdir().unwrap();
        Keys::generate(keys.path(), &[]).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (deliver, questions)) = (listener.local_addr().unwrap(), mpsc::channel());
        let server = Server::new(
            KeySources::new(keys.path(), CoordinatorId(0)).unwrap(),
            &[address],
            Default::default(),
            move |question| _ = deliver.send(question),
        );
        server.unwrap().spawn(listener).unwrap();
        Self { keys, address, questions }
    }

    /// Sends a request once. Returns its first question, and the thread that learns whether it was answered.
    fn post(&self, token: Token, path: &str, body: &'static str) -> (Question, JoinHandle<bool>) {
        let request =
            Endpoint::new(self.address, self.keys.path(), None).unwrap().request(Method::POST, path);
        let request = request.bearer_auth(token.load(self.keys.path()).unwrap());
        let request = request.header("content-type", "application/json").body(body);
        let send = || crate::one_thread_runtime().unwrap().block_on(async { request.send().await.is_ok() });
        let caller = std::thread::spawn(send);
        (self.questions.recv().unwrap(), caller)
    }
}

/// A connection with no token, which the server has accepted.
fn newcomer(address: SocketAddr) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(b"GET /icon.svg HTTP/1.1\r\n\r\n").unwrap();
    stream.peek(&mut [0]).unwrap();
    stream
}

#[test]
fn newcomers_do_not_close_a_connection_on_which_an_operator_waits() {
    let leader = SlowLeader::new();
    let (question, caller) = leader.post(Token::Operator, "/v1/plans", r#"{"scale":5}"#);
    let _crowd: Vec<_> = (0..server::MAX_CONNECTIONS + 10).map(|_| newcomer(leader.address)).collect();
    _ = question.answer.send(Response::Rejected("no plan".into()));
    assert!(caller.join().unwrap(), "the operator's connection was closed");
}

/// The operator's token is on its way while so many others connect, who have none.
fn an_operator_is_answered_though_its_handshake_is_overtaken_by(newcomers: usize) -> bool {
    an_operator_is_answered_after(|address| (0..newcomers).map(|_| newcomer(address)).collect())
}

/// Connections from this address that send nothing, and then one that shows that the server has accepted them.
fn silent_flood(from: [u8; 4], to: SocketAddr) -> Vec<TcpStream> {
    let connect = |number| {
        // This keeps the listener's queue from overflowing.
        if number % 64 == 0 {
            newcomer(to);
        }
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from((from, 0)).into()).and_then(|()| socket.connect(&to.into())).unwrap();
        socket.into()
    };
    (0..server::MAX_CONNECTIONS).map(connect).chain(std::iter::once_with(|| newcomer(to))).collect()
}

fn an_operator_is_answered_after(crowd: impl FnOnce(SocketAddr) -> Vec<TcpStream>) -> bool {
    let rig = Rig::new(no_history);
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = Endpoint::new(relay.local_addr().unwrap(), rig.keys.path(), None).unwrap();
    let request = endpoint.request(Method::GET, "/v1/history").bearer_auth(rig.token(Token::Operator));
    let send = async { request.send().await.is_ok_and(|response| response.status().is_success()) };

    // The server sees the operator's connection first, but the client's own timeout does not run until the crowd has come.
    let far = TcpStream::connect(rig.addresses[0]).unwrap();
    let _crowd = crowd(rig.addresses[0]);
    let caller = std::thread::spawn(|| crate::one_thread_runtime().unwrap().block_on(send));
    let near = relay.accept().unwrap().0;
    for (from, to) in [(&near, &far), (&far, &near)] {
        let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
        std::thread::spawn(move || {
            _ = std::io::copy(&mut from, &mut to);
            _ = to.shutdown(Shutdown::Write);
        });
    }
    caller.join().unwrap()
}

#[test]
fn a_few_newcomers_do_not_close_an_operators_connection_during_its_handshake() {
    assert!(an_operator_is_answered_though_its_handshake_is_overtaken_by(3));
}

#[test]
fn nor_does_a_silent_flood_from_another_address() {
    assert!(an_operator_is_answered_after(|to| silent_flood([127, 0, 0, 2], to)));
}

#[test]
fn nor_does_a_silent_flood_from_the_operators_own_address() {
    let is_answered = an_operator_is_answered_after(|to| silent_flood([127, 0, 0, 1], to));
    assert!(is_answered, "the operator's connection was closed before its token was read");
}

#[test]
fn nor_does_a_flood_of_them() {
    let is_answered = an_operator_is_answered_though_its_handshake_is_overtaken_by(server::MAX_CONNECTIONS);
    assert!(is_answered, "the operator's connection was closed before its token was read");
}

/// A relay holds back the server's answer to the command's first message, while the others each send one byte.
#[test]
fn nor_does_a_flood_of_unfinished_handshakes_close_a_commands() {
    let rig = Rig::new(no_history);
    let (relay, to) = (TcpListener::bind("127.0.0.1:0").unwrap(), rig.addresses[0]);
    let token = rig.token(Token::Operator);
    let client = Client::new(&[relay.local_addr().unwrap()], rig.keys.path(), token).unwrap();
    std::thread::spawn(move || client.with_timeout(Duration::from_secs(1)).history());
    let (mut near, mut far) = (relay.accept().unwrap().0, TcpStream::connect(to).unwrap());
    let mut onward = far.try_clone().unwrap();
    std::thread::spawn(move || std::io::copy(&mut near, &mut onward));
    far.peek(&mut [0]).unwrap();

    let begin = |number| {
        // This keeps the listener's queue from overflowing.
        if number % 64 == 0 {
            newcomer(to);
        }
        let mut stream = TcpStream::connect(to).unwrap();
        stream.write_all(&[0x16]).map(|()| stream).unwrap()
    };
    let _crowd = Vec::from_iter((0..=server::MAX_CONNECTIONS + 64).map(begin));
    far.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let rest = std::io::Read::read_to_end(&mut far, &mut Vec::new()).map_err(|error| error.kind());
    assert_eq!(rest, Err(std::io::ErrorKind::WouldBlock), "it was closed before its token was read");
}

#[test]
fn a_viewers_survey_does_not_take_an_operators_turn() {
    let leader = SlowLeader::new();
    let _stuck = leader.post(Token::Viewer, "/v1/audit", "{}");
    let (first, caller) = leader.post(Token::Operator, "/v1/audit", "{}");
    let workers = vec![Owner { worker: WorkerId(1), incarnation: Incarnation(1) }];
    _ = first.answer.send(Response::Slots(SlotMap { version: 1, workers, slots: vec![], foreign: vec![] }));
    // A survey that got no turn answers at once, and asks nothing more.
    while leader.questions.recv_timeout(Duration::from_millis(10)).is_err() {
        assert!(!caller.is_finished(), "the operator's audit asked no worker");
    }
}

#[test]
fn a_refusal_waits_for_the_body_so_that_the_connection_lives() {
    let rig = Rig::new(no_history);
    for (request, status) in [("GET /v1/overview", 401), ("PUT /v1/config", 403), ("POST /", 405)] {
        let mut stream = TcpStream::connect(rig.addresses[0]).unwrap();
        stream.write_all(format!("{request} HTTP/1.1\r\nContent-Length: 2\r\n\r\n").as_bytes()).unwrap();
        std::thread::sleep(Duration::from_millis(50));
        stream.write_all(b"{}GET / HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
        let answers = std::io::read_to_string(stream).unwrap();
        assert!(
            answers.starts_with(&format!("HTTP/1.1 {status}")) && answers.contains("HTTP/1.1 200"),
            "{answers}"
        );
    }
}
