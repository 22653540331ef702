//! The connection to the runner. It has a thread of its own, which answers even while nodes are trapped.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use anyhow::Result;
use ferry_node::driver::Snapshot;
use ferry_node::local::Process;
use ferry_wire::NodeId;
use ferry_wire::event::Moment;
use ferry_wire::log::Move;
use parking_lot::{Condvar, Mutex};

use super::protocol::{Faults, ToProcess, ToRunner, frame, read_frame};

pub(super) struct Runner {
    writer: Mutex<TcpStream>,
    faults: Mutex<Faults>,
    /// Rises with each change of the faults, so that a node need not take the lock to look.
    revision: AtomicU64,
    trapped: Mutex<BTreeSet<NodeId>>,
    continued: Condvar,
    nodes: Mutex<Vec<(NodeId, Arc<Snapshot>)>>,
}

impl Runner {
    pub fn connect(address: &str, process: Process) -> Result<Arc<Self>> {
        let mut reader = TcpStream::connect(address)?;
        reader.set_nodelay(true)?;
        let runner = Arc::new(Self {
            writer: Mutex::new(reader.try_clone()?),
            faults: Mutex::default(),
            revision: AtomicU64::new(0),
            trapped: Mutex::default(),
            continued: Condvar::new(),
            nodes: Mutex::default(),
        });
        runner.send(&ToRunner::Hello(process));
        while runner.revision.load(Ordering::Acquire) == 0 {
            runner.obey(read_frame(&mut reader)?);
        }
        let listener = runner.clone();
        thread::Builder::new().name("hooks".into()).spawn(move || {
            while let Ok(command) = read_frame(&mut reader) {
                listener.obey(command);
            }
            exit()
        })?;
        Ok(runner)
    }

    pub fn attach(&self, node: NodeId, counters: Arc<Snapshot>) {
        self.nodes.lock().push((node, counters));
    }

    /// The faults, if they have changed since `revision`, which is brought up to date.
    pub fn faults_after(&self, revision: &mut u64) -> Option<Faults> {
        let seen = std::mem::replace(revision, self.revision.load(Ordering::Acquire));
        (seen != *revision).then(|| self.faults.lock().clone())
    }

    pub fn send(&self, word: &ToRunner) {
        let frame = frame(word);
        if self.writer.lock().write_all(&frame).is_err() {
            exit();
        }
    }

    pub fn trap(&self, node: NodeId, moment: Moment, of: Move) {
        self.trapped.lock().insert(node);
        self.send(&ToRunner::Trapped(node, moment, of));
        self.continued.wait_while(&mut self.trapped.lock(), |trapped| trapped.contains(&node));
    }

    fn obey(&self, command: ToProcess) {
        match command {
            ToProcess::Faults(faults) => {
                *self.faults.lock() = faults;
                self.revision.fetch_add(1, Ordering::Release);
                self.send(&ToRunner::FaultsSet);
            }
            ToProcess::Continue(node) => {
                self.trapped.lock().remove(&node);
                self.continued.notify_all();
            }
            ToProcess::Count => {
                self.nodes.lock().iter().for_each(|(node, counters)| self.count(*node, counters))
            }
        }
    }

    fn count(&self, node: NodeId, snapshot: &Snapshot) {
        let trapped = self.trapped.lock().contains(&node);
        let counters = if trapped { snapshot.latest() } else { snapshot.fresh() };
        let rows = counters.iter().map(|c| (c.name.to_owned(), c.reason.map(str::to_owned), c.value));
        self.send(&ToRunner::Counters(node, rows.collect()));
    }
}

/// A scenario's process must not outlive its runner.
fn exit() -> ! {
    std::process::exit(1)
}
