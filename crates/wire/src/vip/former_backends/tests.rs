use super::*;
use crate::config::{Backend, Vip};
use crate::format::FORMAT_9;
use crate::{ConfigFile, TenantId};

fn vip(number: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(198 << 24 | number), 53).into()
}

fn backend(vip: u32, number: u32) -> ServicePort {
    ServicePort(None, (Ipv4Addr::from_bits(10 << 24 | vip << 8 | number), 8080).into())
}

/// With VIPs that have so many backends each.
fn config(sizes: impl IntoIterator<Item = u32>) -> Config {
    let nth = |(n, size)| Vip::new(vip(n), (0..size).map(|it| Backend::new(backend(n, it).1, 1)).collect());
    Config { vips: (0..).zip(sizes).map(nth).collect(), ..ConfigFile::default().resolve([1, 2]).unwrap() }
}

fn after_removing(old: &Config, format: u8) -> FormerBackends {
    let mut former = FormerBackends::default();
    former.follow(old, &config([]), format);
    former
}

/// Nodes of two builds compare digests of their tables, and a log is applied again by later builds.
#[test]
fn one_pass_gives_what_merging_the_largest_group_again_and_again_does() {
    for (count, sizes) in [(600, 7), (1100, 3), (2048, 2), (2049, 1), (2049, 2), (20, 250)] {
        let old = config((0..count).map(|n| 1 + n * n % 1009 % sizes));
        let mut expected = FormerBackends::default().and_listed(&old);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        expected.entries.iter().for_each(|&it| groups.entry((any_host(it.0), it.1)).or_default().push(it));
        while expected.entries.len() > MOST_ENTRIES {
            let (&cover, group) = groups.iter_mut().max_by_key(|(_, group)| group.len()).unwrap();
            if group.len() < 2 {
                expected = FormerBackends { has_overflowed: true, ..FormerBackends::default() };
                break;
            }
            group.drain(..).for_each(|it| _ = expected.entries.remove(&it));
            group.push(cover);
            expected.entries.insert(cover);
        }
        assert!(after_removing(&old, FORMAT_9) == expected, "{count} VIPs");
    }
}

#[test]
fn thousands_of_removed_forwards_put_only_their_own_backends_in_doubt() {
    let former = after_removing(&config([1; 4000]), FORMAT_10);
    let former: FormerBackends = crate::decode(&crate::encode(&former)).unwrap();
    assert!(
        (0..4000)
            .all(|n| former.has_other_vip(backend(n, 0), vip(n + 1)) && former.covers(backend(n, 0), vip(n)))
    );
    assert_eq!((0..4000).filter(|&n| former.has_other_vip(backend(n, 1), vip(n))).count(), 0);
    assert!(crate::encode(&former).len() < 40_000);
}

/// All have the same port. The first two VIPs lose 2,100 backends each, and then as many again.
#[test]
fn one_vips_churn_puts_no_other_backend_at_its_port_in_doubt() {
    let (mut former, hosts) =
        (FormerBackends::default(), |n: u32| (0..2100).map(move |it| backend(16 * n, it)));
    for round in 0..4 {
        let mut old = config([]);
        old.vips.push(Vip::new(vip(round % 2), hosts(round).map(|it| Backend::new(it.1, 1)).collect()));
        former.follow(&old, &config([]), FORMAT_10);
    }
    let former: FormerBackends = crate::decode(&crate::encode(&former)).unwrap();
    let in_doubt = |round, at| hosts(round).filter(|&it| former.has_other_vip(it, vip(at))).count();
    assert!((0..4).all(|round| in_doubt(round, 2) == 2100));
    let by_chance = [in_doubt(9, 2), in_doubt(0, 0), in_doubt(3, 1)];
    assert!(by_chance.iter().all(|&it| it <= 5), "{by_chance:?}");
}

#[test]
fn a_removed_tenants_entries_make_room_first() {
    let removed = |n| (ServicePort(Some(TenantId(9)), backend(n, 0).1), vip(n));
    let mut former =
        FormerBackends { entries: (0..2048).map(removed).collect(), ..FormerBackends::default() };
    former.follow(&config([1]), &config([]), FORMAT_10);
    assert_eq!(former, after_removing(&config([1]), FORMAT_10));
}

// Known issue: journal/bugs/former-backends-overflowed.md
#[test]
#[should_panic(expected = "is still in doubt")]
fn a_list_that_overflowed_in_format_9_does_not_put_a_new_backend_in_doubt_for_ever() {
    let mut former = after_removing(&config([1; 2100]), FORMAT_9);
    former.follow(&config([]), &config([2]), FORMAT_10);
    assert!(!former.has_other_vip(backend(0, 1), vip(0)), "a backend that has had one VIP is still in doubt");
}
