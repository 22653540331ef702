//! A stream of writes that notices when a confirmed one is lost.

use std::thread;
use std::time::Duration;

use ferry_node::log::Store;
use ferry_wire::log::{Batch, Head, Reply, Request, Snapshot};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::members::{ALL, Members, eventually};

const BATCHES_PER_SNAPSHOT: u64 = 50;

pub fn head(index: u64) -> Head {
    Head { index, beat: index, ..Head::default() }
}

pub fn batch(index: u64) -> Batch {
    Batch::new(index, Vec::new())
}

pub fn append(index: u64, snapshot: Option<Snapshot>) -> Request {
    Request::Write { expect: head(index - 1), head: head(index), batch: Some(batch(index)), snapshot }
}

/// The log's only writer, so the head must always be that of its last confirmed write or of its next.
pub struct Writer {
    confirmed: watch::Receiver<u64>,
    thread: thread::JoinHandle<()>,
}

impl Writer {
    /// Returns once the log takes writes, and every member has some.
    pub async fn start(members: &Members) -> Self {
        let (confirm, confirmed) = watch::channel(0);
        let (addresses, keys) = (members.addresses(), members.keys());
        let runtime = ferry_node::one_thread_runtime().unwrap();
        let stream = async move { write(Store::new(&addresses, &keys).unwrap(), confirm).await };
        let writer = Self { confirmed, thread: thread::spawn(move || runtime.block_on(stream)) };
        writer.check(members).await;
        writer
    }

    pub fn confirmed(&self) -> u64 {
        assert!(!self.thread.is_finished(), "the writer failed");
        *self.confirmed.borrow()
    }

    pub async fn progress(&self) {
        let goal = self.confirmed() + 10;
        eventually("more writes", async || (self.confirmed() >= goal).then_some(())).await;
    }

    /// Writes go on, and each member gives all that were confirmed before it was asked.
    pub async fn check(&self, members: &Members) {
        self.progress().await;
        for member in ALL {
            let confirmed = self.confirmed();
            let Reply::Read { head, snapshot, batches } = members.read_from(member).await else { panic!() };
            assert!(head.index >= confirmed, "member {member} has {} of {confirmed} writes", head.index);
            let first = snapshot.map_or(0, |snapshot| snapshot.index) + 1;
            assert_eq!(batches, (first..=head.index).map(batch).collect::<Vec<_>>());
        }
    }
}

async fn write(mut store: Store, confirm: watch::Sender<u64>) {
    while !confirm.is_closed() {
        let index = *confirm.borrow() + 1;
        let snapshot = Snapshot { index: index - 1, bytes: vec![7; 10_000] };
        match store.call(append(index, index.is_multiple_of(BATCHES_PER_SNAPSHOT).then_some(snapshot))).await
        {
            Reply::Unknown => continue,
            Reply::Written => {}
            other => assert_eq!(other, Reply::Conflict { head: head(index) }, "a confirmed write is lost"),
        }
        confirm.send_replace(index);
        sleep(Duration::from_millis(1)).await;
    }
}
