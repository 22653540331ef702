//! The command line of each process: the same that an operator would type on its own host.

use std::ffi::OsString;
use std::net::SocketAddr;

use super::{Process, Tier};
use crate::driver::Fabric;

impl Tier {
    pub(super) fn arguments(&self, process: Process) -> Vec<OsString> {
        let layout = &self.layout;
        let (command, id, mut flags) = match process {
            Process::Log(id) => {
                let members = ("members", self.log_members());
                let disk = ("disk", self.folder.disk(id).into());
                let mut flags = vec![members, disk, ("listen", text(layout.log(id)))];
                flags.extend(self.options.stock_etcd.as_ref().map(|etcd| ("stock-etcd", etcd.into())));
                ("log-member", id.into(), flags)
            }
            Process::Coordinator(id) => ("coordinator", id.0.into(), vec![("log", self.log_members())]),
            Process::Switch(id) => {
                let (listen, edge) = (("listen", text(layout.switch(id))), ("edge", text(layout.edge(id))));
                ("switch", id.0, vec![listen, edge, ("state-dir", self.folder.state(id).into())])
            }
            Process::Instance(id) => {
                let workers = ("workers", text(layout.shape.workers));
                let mut flags = vec![("listen", text(layout.worker(id, 0))), workers];
                flags.extend(self.options.nat_log.as_ref().map(|dir| ("nat-log", dir.into())));
                ("instance", id.0, flags)
            }
        };
        flags.extend([("id", text(id)), ("keys", self.folder.keys().into())]);
        flags.push(("metrics", text(layout.metrics(process))));
        if !matches!(process, Process::Log(_)) {
            flags.push(("coordinators", list(layout.coordinators().map(|id| layout.coordinator(id)))));
            flags.extend(self.options.node_flags.iter().cloned());
        }
        if matches!(process, Process::Switch(_) | Process::Instance(_)) {
            flags.extend(self.options.cores.as_ref().map(|cores| ("cores", text(cores))));
            flags.extend((self.options.keep_to_udp)(process).then(|| ("fabric", text(Fabric::Udp))));
        }
        let flags = flags.into_iter().flat_map(|(name, value)| [format!("--{name}").into(), value]);
        [command.into()].into_iter().chain(flags).collect()
    }

    fn log_members(&self) -> OsString {
        list((0..self.layout.log_members).map(|member| match self.options.log_relays {
            true => self.layout.relay(member).listen,
            false => self.layout.log(member),
        }))
    }
}

fn text(value: impl ToString) -> OsString {
    value.to_string().into()
}

fn list(addresses: impl Iterator<Item = SocketAddr>) -> OsString {
    addresses.map(|address| address.to_string()).collect::<Vec<_>>().join(",").into()
}
