//! SIGTERM, and a supervisor that starts an instance again once it has exited.

use std::time::Duration;

use ferry_wire::{InstanceId, NodeId, Time};

use super::World;
use super::node::{Node, Role};
use crate::transcript::Detail;

impl World {
    /// Does nothing to an instance that is down.
    pub fn terminate(&mut self, instance: InstanceId, restart_after: Duration) {
        self.say(Detail::Causes, format_args!("SIGTERM to instance {instance}"));
        if self.nodes.iter().any(|node| is_of(node, instance) && node.process.is_none()) {
            return;
        }
        self.terminated.insert(instance, restart_after);
        for node in self.nodes.iter_mut().filter(|node| is_of(node, instance)) {
            if let Some(process) = &mut node.process
                && let Role::Worker(worker) = &mut process.role
            {
                worker.leave(process.clock.read(self.now));
                // A driver polls its machine after a signal.
                node.due =
                    if node.frozen { node.due } else { node.due.min(process.busy_until.max(self.now)) };
            }
        }
    }

    /// Ends the thread of a worker that has left, and with its instance's last, the process.
    pub(super) fn reap(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        let (NodeId::Worker(id), Some(process)) = (node.id, &node.process) else { return };
        if !matches!(&process.role, Role::Worker(worker) if worker.has_left()) {
            return;
        }
        self.checker.exits(node);
        (node.process, node.due) = (None, Time::NEVER);
        let instance = id.instance();
        if self.nodes.iter().all(|node| !is_of(node, instance) || node.process.is_none()) {
            self.say(Detail::Steps, format_args!("instance {instance} exits"));
            self.restart(instance, self.now + self.terminated[&instance]);
        }
    }

    /// Has the supervisor start an instance that had SIGTERM, once its process is gone.
    pub(super) fn restart(&mut self, instance: InstanceId, at: Time) {
        if self.terminated.remove(&instance).is_some() {
            self.nodes.iter_mut().filter(|node| is_of(node, instance)).for_each(|node| node.due = at);
        }
    }
}

fn is_of(node: &Node, instance: InstanceId) -> bool {
    matches!(node.id, NodeId::Worker(worker) if worker.instance() == instance)
}
