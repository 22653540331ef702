//! `ferry flow` and `ferry who`, against what the hosts saw.

use std::net::SocketAddrV4;
use std::time::SystemTime;

use ferry_node::nat_log::{Ending, Verdict};
use ferry_wire::Side;
use ferry_wire::packet::build::Transport;
use ferry_wire::packet::tcp::Flags;
use ferry_wire::survey::{FoundFlow, Phase, Survey};
use nix::sys::signal::Signal;

use super::Scene;
use super::hosts::{SERVER, VIP, tenant};
use crate::rig::eventually;

pub const SYN: Transport =
    Transport::Tcp { flags: Flags::SYN, sequence: 1, acknowledgement: 0, window: 1000, window_scale: None };

impl Scene {
    #[track_caller]
    fn only_flow(&self, addresses: &str) -> FoundFlow {
        let survey: Survey = self.shell.json(&format!("flow {addresses}"));
        assert!(survey.flows.len() == 1 && survey.unseen.is_empty(), "{addresses}: {survey:?}");
        survey.flows[0]
    }

    /// Waits until the logs are whole up to `time`. They go by the same clock as the test.
    fn who(&self, port: SocketAddrV4, time: SystemTime) -> Verdict {
        let line = format!(
            "who {port} --at {} --nat-log nat --clock-error 0s --json",
            humantime::format_rfc3339_nanos(time)
        );
        let ask = || {
            serde_json::from_slice::<Verdict>(&self.shell.command(&line).output().unwrap().stdout).unwrap()
        };
        eventually("the logs have no gap", || ask().gaps.is_empty());
        ask()
    }
}

#[test]
fn a_flow_is_found_by_either_address_wherever_it_has_moved() {
    let scene = Scene::new("");
    let (private, visitor) = (tenant(1), "198.18.0.7:40000".parse().unwrap());
    let [public, _] = scene.hosts.pass(Side::Tenants, private, SERVER, SYN);
    let [_, backend] = scene.hosts.pass(Side::Outside, visitor, VIP, Transport::Udp);

    scene.hosts.under_load(|| {
        let first = scene.only_flow(&private.to_string());
        assert_eq!((first.flow.ends.mapping, first.flow.phase), (public.into(), Some(Phase::SynSent)));
        scene.shell.ok(&format!("drain {}", first.owner.worker.instance()));
        let owner = scene.folder.client().unwrap().slots().unwrap().slots[first.slot.index()].owner;
        for addresses in [public.to_string(), format!("{private} {SERVER}"), format!("{public} {SERVER}")] {
            let found = scene.only_flow(&addresses);
            assert_eq!(
                (found.flow.ends, found.slot, Some(found.owner)),
                (first.flow.ends, first.slot, owner)
            );
            assert_ne!(found.owner, first.owner);
        }
        for addresses in [visitor.to_string(), format!("{visitor} {VIP}"), format!("{backend} {visitor}")] {
            let found = scene.only_flow(&addresses).flow;
            assert!(
                found.balanced && (found.ends.client, found.ends.mapping) == (visitor.into(), backend.into())
            );
        }
        assert!(scene.shell.ok(&format!("flow {private}")).contains(&format!("public {public}   SYN sent")));
        scene.shell.fails(&format!("flow {private} {VIP}"), 1, "");
        scene.shell.fails("flow 10.0.0.1", 2, "ADDRESS:PORT");
    });
}

#[test]
fn the_nat_log_says_who_had_a_port_across_a_move_and_a_death() {
    let scene = Scene::new("timeouts.udp = '2s'");
    let before = SystemTime::now();
    let (brief, lasting) =
        (scene.hosts.open(tenant(1)), scene.hosts.pass(Side::Tenants, tenant(2), SERVER, SYN)[0]);
    let opened = SystemTime::now();
    let owner = || scene.only_flow(&lasting.to_string()).owner.worker.instance();
    let holder =
        |port, time| scene.who(port, time).holding.map(|holding| (holding.flow.client, holding.ending));

    scene.hosts.under_load(|| {
        scene.shell.ok("scale 5");
        scene.shell.ok(&format!("drain {}", owner()));
        eventually("the UDP flow times out", || {
            holder(brief, opened) == Some((tenant(1).into(), Ending::Freed))
        });
        let moved = SystemTime::now();
        assert_eq!(holder(lasting, moved), Some((tenant(2).into(), Ending::Unknown)));
        assert_eq!((holder(brief, before), holder(lasting, before)), (None, None));

        scene.signal(&format!("instance-{}", owner()), Signal::SIGKILL);
        eventually("an heir has the slot", || {
            holder(lasting, moved) == Some((tenant(2).into(), Ending::OwnerDied))
        });
        assert_eq!(holder(lasting, SystemTime::now()), None);
        assert_eq!(scene.who(lasting, SystemTime::now()).dead[0].flow.client, tenant(2).into());

        let inherited = scene.who(lasting, moved).holding.unwrap().until.unwrap();
        let unknown = humantime::format_rfc3339_millis(inherited - std::time::Duration::from_secs(1));
        scene.shell.fails(&format!("who {lasting} --at {unknown} --nat-log nat --clock-error 0s"), 3, "");
        scene.shell.fails(&format!("who {lasting} --at {unknown} --nat-log .ferry/keys"), 2, "no NAT logs");
    });
}

#[test]
fn an_instance_whose_disk_takes_no_lines_is_drained_until_it_does() {
    let scene = Scene::new("");
    let public = scene.hosts.open(tenant(1));
    let owner = || scene.only_flow(&public.to_string()).owner.worker.instance();
    let (first, stalled) = (owner(), || {
        let instances = scene.folder.client().unwrap().status().unwrap().instances;
        Vec::from_iter(instances.into_iter().filter(|it| it.nat_log_stalled).map(|it| (it.id, it.slots)))
    });
    scene.hosts.under_load(|| {
        // A worker whose file is deleted begins another, and cannot while a file is in the folder's place.
        std::fs::rename(scene.file("nat"), scene.file("aside")).unwrap();
        std::fs::write(scene.file("nat"), "").unwrap();
        let files = std::fs::read_dir(scene.file("aside")).unwrap().map(|it| it.unwrap());
        let own =
            files.filter(|it| it.file_name().to_string_lossy().starts_with(&format!("worker-{first}.")));
        own.for_each(|it| std::fs::remove_file(it.path()).unwrap());

        eventually("it is drained", || stalled() == [(first, 0)]);
        assert_ne!(owner(), first);
        let status = String::from_utf8(scene.shell.command("status").output().unwrap().stdout).unwrap();
        assert!(status.contains(&format!("instance {first} gets no slots, since its NAT log")), "{status}");
        assert_eq!(scene.hosts.open(tenant(1)), public);
        std::fs::remove_file(scene.file("nat")).unwrap();
        std::fs::rename(scene.file("aside"), scene.file("nat")).unwrap();
        eventually("its disk has caught up", || stalled().is_empty());
    });
    let holding = scene.who(public, SystemTime::now()).holding.unwrap();
    assert_eq!((holding.flow.client, holding.from.is_some()), (tenant(1).into(), true));
}

/// An abuse report gives the second in which a connection opened.
#[test]
fn who_names_a_flow_by_the_whole_second_of_its_opening() {
    let scene = Scene::new("");
    let public = scene.hosts.open(tenant(1));
    let opened = scene.who(public, SystemTime::now()).holding.unwrap().from.unwrap();
    let line = format!("who {public} --at {} --nat-log nat", humantime::format_rfc3339_seconds(opened));
    // Whether that is certain depends on this host's time service.
    let said = String::from_utf8(scene.shell.command(&line).output().unwrap().stdout).unwrap();
    assert!(said.starts_with(&format!("udp from {}", tenant(1))), "{said}");
}
