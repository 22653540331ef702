//! The secret that two nodes share, from which the keys of their datagrams are derived.
//!
//! Switches and instances are put in one order: switch 0, instance 0, switch 1, and so on. A generation has a master key.
//! A node's own key is the HMAC of its place under the master key, and the key of a pair is the HMAC of the later node's place
//! under the earlier one's own key. So a node is given its own key, and the key of its pair with each earlier node. It can
//! talk to any node that is issued later, and knows nothing of a pair that it is not in.
//!
//! | a fabric secret's words | who has it |
//! | --- | --- |
//! | `KEY master` | the authority, and nodes that use their role's files |
//! | `KEY ... KEY pairwise` | one node, whose own key is the last |
//! | anything else | every node, in a generation that was made before format 8. All pairs share it |

use aws_lc_rs::hmac::{self, HMAC_SHA256};

use super::{NodeName, Role, hex, random};

const MASTER: &str = "master";
pub(super) const PAIRWISE: &str = "pairwise";
const KEY_DIGITS: usize = 2 * size_of::<Key>();

type Key = [u8; 32];

pub(super) fn new_master() -> String {
    format!("{} {MASTER}", hex(&random::<32>()))
}

pub(super) fn is_master(secret: &str) -> bool {
    master_key(secret).is_some()
}

/// As much of a secret as this node needs. None if that cannot be had from it, because it is another node's.
pub(super) fn share_of(secret: &str, node: NodeName) -> Option<String> {
    let own = place(node);
    let Some(master) = master_key(secret) else {
        let is_own = |holder| holder == own && (0..=own).all(|at| key_at(secret, at).is_some());
        return holder_of(secret).is_none_or(is_own).then(|| secret.into());
    };
    let keys = (0..own).map(|earlier| pair_key(&master, earlier, own)).chain([sign(&master, own)]);
    Some(keys.map(|key| hex(&key) + " ").chain([PAIRWISE.into()]).collect())
}

/// What the holder of a secret shares with another node.
pub fn shared_secret(secret: &str, me: NodeName, other: NodeName) -> Option<Vec<u8>> {
    let other = place(other);
    let key = match (master_key(secret), holder_of(secret)) {
        (Some(master), _) => pair_key(&master, place(me), other),
        (_, Some(own)) if other < own => key_at(secret, other)?,
        (_, Some(own)) => sign(&key_at(secret, own)?, other),
        (None, None) => return Some(secret.into()),
    };
    Some(key.into())
}

fn place(node: NodeName) -> usize {
    2 * usize::from(node.id) + usize::from(node.role == Role::Instance)
}

fn master_key(secret: &str) -> Option<Key> {
    secret
        .strip_suffix(MASTER)
        .filter(|key| key.trim_end().len() == KEY_DIGITS)
        .and_then(|key| key_at(key, 0))
}

/// The place of the node whose share this is, if it is one.
fn holder_of(secret: &str) -> Option<usize> {
    Some(secret.strip_suffix(PAIRWISE)?.strip_suffix(' ')?.len() / (KEY_DIGITS + 1))
}

fn key_at(secret: &str, position: usize) -> Option<Key> {
    let (digits, mut key) = (secret.get(position * (KEY_DIGITS + 1)..)?, Key::default());
    for (at, byte) in key.iter_mut().enumerate() {
        *byte = u8::from_str_radix(digits.get(2 * at..2 * at + 2)?, 16).ok()?;
    }
    Some(key)
}

fn pair_key(master: &Key, one: usize, other: usize) -> Key {
    sign(&sign(master, one.min(other)), one.max(other))
}

fn sign(key: &Key, place: usize) -> Key {
    let tag = hmac::sign(&hmac::Key::new(HMAC_SHA256, key), &(place as u32).to_be_bytes());
    tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
}
