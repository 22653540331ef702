//! Made-up lives of a tier, in which a plain table says who has each port. A certain answer must agree with it, whichever
//! files are missing, short, damaged or there twice.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use ferry_wire::survey::Cause;
use rand::prelude::*;

use super::*;

const SLOTS: u32 = 3;
const PORTS: u16 = 6;
const WORKERS: usize = 3;
/// One thing happens in each step, and the questions are about the middle of the time until the next.
const STEPS: u64 = 60;
const STEP_S: u64 = 40;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Holder {
    Flow(Ends),
    Vip,
}

struct Tier {
    random: StdRng,
    now: u64,
    epoch: u32,
    files: Vec<Vec<(u64, Entry)>>,
    /// Each worker's file, and how many entries it has lost, while it is losing them.
    workers: [(usize, Option<u64>); WORKERS],
    owners: [usize; SLOTS as usize],
    holders: BTreeMap<u16, Holder>,
}

/// Some of these begin with the digits of others.
fn public(port: u16) -> SocketAddrV4 {
    SocketAddrV4::new([203, 0, 113, 1].into(), [2000, 20000, 20001, 2001, 20010, 3000][usize::from(port)])
}

fn slot_of(port: u16) -> SlotId {
    SlotId(u32::from(port) % SLOTS)
}

impl Tier {
    fn new(seed: u64) -> Self {
        let mut tier = Self {
            random: StdRng::seed_from_u64(seed),
            now: 1,
            epoch: 1,
            files: Vec::new(),
            workers: Default::default(),
            owners: Default::default(),
            holders: BTreeMap::new(),
        };
        (0..WORKERS).for_each(|worker| tier.begin_file(worker, Vec::new()));
        (0..SLOTS).for_each(|slot| tier.take(slot as usize % WORKERS, SlotId(slot), true));
        tier
    }

    fn log(&mut self, worker: usize, entry: Entry) {
        match &mut self.workers[worker] {
            (_, Some(lost)) => *lost += 1,
            (file, None) => self.files[*file].push((self.now, entry)),
        }
    }

    fn slots(&self, worker: usize) -> Vec<SlotId> {
        (0..SLOTS).map(SlotId).filter(|slot| self.owners[slot.index()] == worker).collect()
    }

    fn list_slots(&mut self, worker: usize) {
        let lost = self.workers[worker].1.take().unwrap_or(0);
        self.log(
            worker,
            Entry::Has { identity: None, slots: self.slots(worker), of: SLOTS, lost, precedes_packets: true },
        );
    }

    fn begin_file(&mut self, worker: usize, slots: Vec<SlotId>) {
        self.workers[worker] = (self.files.len(), None);
        self.files.push(Vec::new());
        self.log(worker, clock(Some(1)));
        self.log(worker, Entry::Has { identity: None, slots, of: SLOTS, lost: 0, precedes_packets: true });
    }

    fn take(&mut self, worker: usize, slot: SlotId, inherited: bool) {
        self.owners[slot.index()] = worker;
        let (identity, epoch) = (Identity::default(), Epoch(self.epoch));
        self.log(worker, Entry::Took { identity, epoch, slots: vec![slot], inherited });
        for port in (0..PORTS).filter(|&port| slot_of(port) == slot) {
            match self.holders.get(&port) {
                Some(Holder::Vip) => self.log(worker, forwarded(port, false)),
                _ if inherited => _ = self.holders.remove(&port),
                _ => {}
            }
        }
    }

    fn step(&mut self, has_faults: bool) {
        self.now += STEP_S;
        (0..WORKERS).for_each(|worker| self.log(worker, Entry::Alive));
        let port = self.random.random_range(0..PORTS);
        let (slot, owner) = (slot_of(port), self.owners[slot_of(port).index()]);
        let other = (owner + self.random.random_range(1..WORKERS)) % WORKERS;
        self.epoch += 1;
        match (self.random.random_range(0..30), self.holders.get(&port).copied()) {
            (0, _) if has_faults => {
                self.slots(owner).into_iter().for_each(|slot| self.take(other, slot, true));
                self.begin_file(owner, Vec::new());
            }
            (1, _) if has_faults => {
                self.log(
                    owner,
                    Entry::Has { identity: None, slots: Vec::new(), of: 0, lost: 0, precedes_packets: true },
                );
                self.log(owner, Entry::Fenced { slots: self.slots(owner) });
                self.slots(owner).into_iter().for_each(|slot| self.take(other, slot, true));
            }
            (2, _) if has_faults => _ = self.workers[owner].1.get_or_insert(0),
            (3, _) if has_faults => self.log(owner, Entry::Stepped { from: second(self.now + 1) }),
            (4..8, _) => {
                let (identity, epoch) = (Identity::default(), Epoch(self.epoch));
                self.log(owner, Entry::Released { identity, epoch, slots: vec![slot] });
                self.take(other, slot, false);
            }
            (8..10, _) => self.list_slots(owner),
            (10..13, _) => {
                self.list_slots(owner);
                self.begin_file(owner, self.slots(owner));
            }
            (13, holder) => {
                self.holders.insert(port, Holder::Vip);
                self.log(owner, forwarded(port, holder != Some(Holder::Vip)));
                if let Some(Holder::Flow(flow)) = holder {
                    self.log(owner, Entry::Freed { slot, flow, cause: Some(Cause::Killed) });
                }
            }
            (_, Some(Holder::Vip)) => self.log(owner, forwarded(port, false)),
            (14..19, Some(Holder::Flow(flow))) => self.log(owner, Entry::StillOpen { slot, flow }),
            (_, Some(Holder::Flow(flow))) => {
                self.holders.remove(&port);
                let cause = Cause::ALL.get(self.random.random_range(0..6)).map(|&(cause, _)| cause);
                self.log(owner, Entry::Freed { slot, flow, cause });
            }
            (_, None) => {
                let tenant = self.random.random_bool(0.5).then(|| "mapping".parse().unwrap());
                let flow = Ends { mapping: public(port).into(), tenant, ..flow(self.epoch as u8) };
                self.holders.insert(port, Holder::Flow(flow));
                self.log(owner, Entry::Opened { slot, flow });
            }
        }
    }

    /// The files as somebody has gathered them.
    fn gather(&mut self, is_careless: bool) -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        for (number, entries) in self.files.iter().enumerate() {
            let (mut chain, mut text) = (Chain::default(), Vec::new());
            lines(entries)[1..].iter().for_each(|line| chain.write(line, &mut text));
            let place = self.random.random_range(0..text.len());
            match is_careless.then(|| self.random.random_range(0..12)) {
                Some(0) if number > 0 => continue,
                Some(1) => text.truncate(place),
                Some(2) => text[place] ^= 1,
                Some(3) => {
                    fs::write(dir.path().join(format!("copy-{number}.jsonl")), &text[..place]).unwrap()
                }
                _ => {}
            }
            fs::write(dir.path().join(format!("{number}.jsonl")), text).unwrap();
        }
        dir
    }
}

fn forwarded(port: u16, new: bool) -> Entry {
    Entry::Forwarded { slot: slot_of(port), new, forward: Forward { mapping: public(port), to: Vec::new() } }
}

#[test]
fn a_certain_answer_agrees_with_a_plain_model_and_whole_logs_give_one() {
    for seed in 0..400 {
        let (has_faults, is_careless) = (seed & 1 == 1, seed & 2 == 2);
        let (mut tier, mut truths) = (Tier::new(seed), Vec::new());
        for _ in 0..STEPS {
            truths.push((tier.now + STEP_S / 2, tier.holders.clone()));
            tier.step(has_faults);
        }
        let dir = tier.gather(is_careless);
        for port in 0..PORTS {
            let history = History::read(dir.path(), public(port), None).unwrap();
            for (at, holders) in &truths {
                let (verdict, truth) = (history.during(Window::instant(second(*at))), holders.get(&port));
                let is_right = match verdict.is_certain() {
                    true => verdict.holding.map(|it| Holder::Flow(it.flow)).as_ref() == truth,
                    false => has_faults || is_careless || truth == Some(&Holder::Vip),
                };
                assert!(is_right, "seed {seed}: port {port} at {at} was with {truth:?}, not {verdict:?}");
            }
        }
    }
}
