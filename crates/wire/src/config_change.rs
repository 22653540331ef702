//! Going from one configuration to another: which one a change starts from, what it changes, and what it would harm.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use siphasher::sip::SipHasher13;
use utoipa::ToSchema;

use crate::removal::{self, Removal};
use crate::tenant::Tenant;
use crate::{Config, ConfigFile};

/// The keys that tell the entries of a list apart, such as one VIP or one route from the next.
const NAMING_KEYS: [&str; 4] = ["address", "protocol", "side", "prefix"];

/// How the refusal of a change that starts from an old revision begins.
pub const STALE: &str = "the configuration has changed since it was read";
const SAME_HOSTS: &str = ", since their new route seems to lead to other hosts; if they have only moved, or their gateway is \
    new, list these hosts in the old gateway's `speaks_for`";
/// A refusal lists no more than this. The log keeps each refusal, so it must be short.
const SHOWN_LINES: usize = 8;

/// One change of the configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ConfigChange {
    pub unix_us: u64,
    /// Who made it, as the request said.
    pub author: Option<String>,
    /// The revision that it replaced.
    pub replaced: String,
    /// What it added, removed and changed, one line for each. A long list is cut short.
    pub differences: Vec<String>,
}

impl Config {
    /// Names this configuration, as an ETag does. It depends on nothing else, so it survives a restore of the log.
    pub fn revision(&self) -> String {
        let mut hasher = SipHasher13::new();
        hasher.write(self.keys().to_string().as_bytes());
        self.tenants.iter().for_each(|it| hasher.write(&crate::encode(&(&it.name, it.tenant.settings()))));
        format!("{:016x}", hasher.finish())
    }

    /// One line for each key or entry that is added (`+`), removed (`-`) or changed (`~`) since `old`.
    pub fn differences(&self, old: &Self) -> Vec<String> {
        self.first_differences(old, usize::MAX).0
    }

    /// The same, but only so many tenants are described. It also gives the number of the others that have changed.
    pub fn first_differences(&self, old: &Self, most_tenants: usize) -> (Vec<String>, usize) {
        let mut lines = Vec::new();
        compare("", &old.keys(), &self.keys(), &mut lines);
        let mut changed = self.tenants.replaced_since(&old.tenants).filter_map(|both @ [was, is]| {
            let [before, after] = both.map(|named| named.map(|it| &it.tenant));
            (before != after).then_some((&was.or(is)?.name, [before, after]))
        });
        for (name, both) in changed.by_ref().take(most_tenants) {
            let mut both = both.map(|it| it.map(|it| it.settings().into_owned()));
            if let [Some(was), Some(is)] = &mut both {
                drop_common_routes(was, is);
            }
            compare(&format!("tenants.{name}"), &json!(both[0]), &json!(both[1]), &mut lines);
        }
        (lines, changed.count())
    }

    /// The ways in which going from `old` to this would drop live traffic, or refuse all new connections of some kind.
    /// `most_flows` is the number that the fullest instance has now.
    pub fn harms(&self, old: &Self, most_flows: u64) -> Vec<String> {
        let mut harms = self.withdrawals(old);
        harms.extend(self.harms_to_tenants(old));
        harms.extend(self.vip_harms(old));
        harms.extend(removal::between(old, self).into_iter().filter_map(|removal| {
            Some(match removal {
                Removal::Tenant { .. }
                | Removal::Vip { .. }
                | Removal::VipReused { .. }
                | Removal::SourcePort(..) => return None,
                Removal::PublicPort(port) => {
                    format!("vips: {port} is in the pool, and a flow that has it would end")
                }
                Removal::Backend { vip, backend, .. } => {
                    format!("vips: {vip} would end its connections to {backend}")
                }
                Removal::Hosts { side, prefix } => {
                    // A narrower route that stays cuts the hosts of a changed one into parts.
                    let is_rerouted = self.edge.routes.iter().any(|it| {
                        it.side == side
                            && (prefix.contains(&it.prefix)
                                || it.prefix.contains(&prefix) && !old.edge.routes.contains(it))
                    });
                    let advice = if is_rerouted { SAME_HOSTS } else { "" };
                    format!("edge.routes: the flows of {prefix} on the side {side} would end{advice}")
                }
            })
        }));
        harms.extend(removal::new_holders::hosts_in_doubt(&old.edge, &self.edge).iter().map(|prefix| {
            format!(
                "edge.routes: the flows of {prefix} on the side tenants would end, since their new route may be another \
                 customer's; if it is not, add an entry for these hosts to the old gateway's `speaks_for` in this change"
            )
        }));

        let translates = |config: &Self| config.public.iter().any(|public| !public.retired);
        if translates(old) && !translates(self) {
            harms.push("public: with every address retired, no tenant could open a connection".into());
        }
        let limit = self.limits.max_flows_per_instance;
        if limit < old.limits.max_flows_per_instance && limit <= most_flows {
            harms.push(format!(
                "limits.max_flows_per_instance: an instance has {most_flows} flows, and would refuse every new one"
            ));
        }
        harms
    }

    /// Refuses a change that has any [harms](Self::harms).
    pub fn check_harmless(&self, old: &Self, most_flows: u64) -> Result<(), String> {
        refuse_harms(&self.harms(old, most_flows))
    }

    /// The file's keys, but for the secret and the tenants, which are too many to compare in this form.
    fn keys(&self) -> Value {
        let file = ConfigFile { hash_key: None, ..ConfigFile::from(&self.without_tenants()) };
        serde_json::to_value(file).expect("a configuration has only strings for keys")
    }
}

impl ConfigChange {
    /// Says why a change that starts from the revision `read` is refused, and what it would undo, as far as `history` knows.
    pub fn stale<'a>(read: &str, history: impl IntoIterator<Item = &'a Self>) -> String {
        let history = Vec::from_iter(history);
        let since =
            history.iter().rposition(|change| change.replaced == read).map_or(&[][..], |at| &history[at..]);
        let lines: Vec<_> = since.iter().flat_map(|change| &change.differences).collect();
        format!(
            "{STALE}, and this would undo that:{}\n\
             Read it again and repeat your edit. To replace it all the same, remove `revision`, or give --force",
            indented(lines.into_iter())
        )
    }
}

/// Refuses a change that would do these harms, if there are any.
pub fn refuse_harms(harms: &[String]) -> Result<(), String> {
    if harms.is_empty() {
        return Ok(());
    }
    let remedy = "If that is what you mean, give --force, or `force` in the API";
    Err(format!("this change would drop live traffic:{}\n{remedy}", indented(harms.iter())))
}

fn indented<'a>(lines: impl ExactSizeIterator<Item = &'a String>) -> String {
    let more = (lines.len() > SHOWN_LINES).then(|| format!("\n  and {} more", lines.len() - SHOWN_LINES));
    lines.take(SHOWN_LINES).map(|line| format!("\n  {line}")).chain(more).collect()
}

/// One tenant may have 100,000 routes, and those that are the same at either end of the two lists make no line.
fn drop_common_routes(Tenant { routes: was, .. }: &mut Tenant, Tenant { routes: is, .. }: &mut Tenant) {
    while !was.is_empty() && was.last() == is.last() {
        _ = (was.pop(), is.pop());
    }
    let same = was.iter().zip(&*is).take_while(|(was, is)| was == is).count();
    _ = (was.drain(..same), is.drain(..same));
}

fn compare(path: &str, old: &Value, new: &Value, lines: &mut Vec<String>) {
    match (old, new) {
        _ if old == new => {}
        (Value::Null, _) => lines.push(format!("+ {path} = {new}")),
        (_, Value::Null) => lines.push(format!("- {path} = {old}")),
        _ => match parts(path, old).zip(parts(path, new)).filter(|(old, new)| old != new) {
            Some((old, new)) => {
                for path in old.keys().chain(new.keys()).collect::<BTreeSet<_>>() {
                    let [old, new] =
                        [&old, &new].map(|parts| parts.get(path).copied().unwrap_or(&Value::Null));
                    compare(path, old, new, lines);
                }
            }
            None if parts(path, old).is_some_and(|parts| !parts.is_empty()) => {
                lines.push(format!("~ {path}: in another order"))
            }
            None => lines.push(format!("~ {path}: {old} -> {new}")),
        },
    }
}

/// The keys of a table, or the entries of a list of tables, by their paths.
fn parts<'a>(path: &str, value: &'a Value) -> Option<BTreeMap<String, &'a Value>> {
    let dot = if path.is_empty() { "" } else { "." };
    match value {
        Value::Object(keys) => Some(keys.iter().map(|(key, it)| (format!("{path}{dot}{key}"), it)).collect()),
        Value::Array(entries) => {
            let named = entries.iter().map(|entry| {
                let name: Vec<_> = NAMING_KEYS.iter().filter_map(|key| entry.get(key)?.as_str()).collect();
                (!name.is_empty()).then(|| (format!("{path}[{}]", name.join(" ")), entry))
            });
            named.collect::<Option<BTreeMap<_, _>>>().filter(|named| named.len() == entries.len())
        }
        _ => None,
    }
}
