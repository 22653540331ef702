//! Size and speed of candidate encodings, on mirrors of a routing table's slots, a lease report and a flow record.
use serde::{Deserialize, Serialize};
use std::{hint::black_box, time::Instant};

macro_rules! mirror { ($name:ident { $($field:ident: $ty:ident $kind:ident $tag:tt $id:tt,)* }) => {
    #[allow(non_snake_case)] mod $name { use super::*;
    #[derive(Clone, PartialEq, Serialize, Deserialize, minicbor::Encode, minicbor::Decode, prost::Message)] #[cbor(map)]
    pub struct A { $(#[n($tag)] #[prost($kind, tag = $tag)] pub $field: $ty,)* }
    #[derive(Clone, PartialEq, Serialize, Deserialize, bilrost::Message)]
    pub struct B { $(#[serde(rename = $id)] pub $field: $ty,)* }
    #[derive(Clone, PartialEq, Serialize, Deserialize, minicbor::Encode, minicbor::Decode, prost::Message)] #[cbor(map)]
    pub struct As { #[n(1)] #[prost(message, repeated, tag = 1)] pub all: Vec<A> }
    #[derive(Clone, PartialEq, Serialize, Deserialize, bilrost::Message)]
    pub struct Bs { #[serde(rename = "_0")] pub all: Vec<B> }
    pub fn run(count: u64, values: &[u64]) {
        let a = As { all: (0..count).map(|i| A { $($field: (values[$tag - 1] + i % 64) as $ty,)* }).collect() };
        let b = Bs { all: a.all.iter().map(|a| B { $($field: a.$field,)* }).collect() };
        println!("{} x {count}: bytes, encode ns, decode ns, each", stringify!($name));
        let (full, slim) = (postbag::cfg::Full::new().with_header(false), postbag::cfg::Slim::new().with_header(false));
        time("postcard", count, || postcard::to_stdvec(&a).unwrap(), |x| postcard::from_bytes::<As>(x).unwrap());
        time("postbag names", count, || postbag::to_vec(full, &a).unwrap(), |x| postbag::from_slice::<As, true>(full, x).unwrap());
        time("postbag numbers", count, || postbag::to_vec(full, &b).unwrap(), |x| postbag::from_slice::<Bs, true>(full, x).unwrap());
        time("postbag slim", count, || postbag::to_vec(slim, &a).unwrap(), |x| postbag::from_slice::<As, false>(slim, x).unwrap());
        time("messagepack names", count, || rmp_serde::to_vec_named(&a).unwrap(), |x| rmp_serde::from_slice::<As>(x).unwrap());
        time("prost", count, || prost::Message::encode_to_vec(&a), |x| <As as prost::Message>::decode(x).unwrap());
        time("minicbor", count, || minicbor::to_vec(&a).unwrap(), |x| minicbor::decode::<As>(x).unwrap());
        time("bilrost", count, || bilrost::Message::encode_to_vec(&b), |x| <Bs as bilrost::OwnedMessage>::decode(x).unwrap());
    } }
} }
mirror!(Placement { worker: u32 uint32 1 "_1", incarnation: u32 uint32 2 "_2", epoch: u32 uint32 3 "_3", lineage: u32 uint32 4 "_4", });
mirror!(Report { version: u64 uint64 1 "_1", digest: u32 uint32 2 "_2", asked_at: u64 uint64 3 "_3", leased: u32 uint32 4 "_4", lapsed: u32 uint32 5 "_5", round_trip: u64 uint64 6 "_6", switches: u32 uint32 7 "_7", });
mirror!(Flow { client: u64 uint64 1 "_1", server: u64 uint64 2 "_2", mapping: u64 uint64 3 "_3", kind: u32 uint32 4 "_4", deadline: u64 uint64 5 "_5", timeout: u32 uint32 6 "_6", tcp_a: u64 uint64 7 "_7", tcp_b: u64 uint64 8 "_8", tcp_c: u64 uint64 9 "_9", tcp_d: u64 uint64 10 "_10", });

fn time<T>(name: &str, count: u64, encode: impl Fn() -> Vec<u8>, decode: impl Fn(&[u8]) -> T) {
    let bytes = encode();
    let turns = (20_000 / count).max(1);
    let best = |work: &dyn Fn()| (0..25).map(|_| { let start = Instant::now(); (0..turns).for_each(|_| work()); start.elapsed().as_nanos() as u64 / turns / count }).min().unwrap();
    println!("  {name:18} {:6.1} {:5} {:5}", bytes.len() as f64 / count as f64, best(&|| drop(black_box(encode()))), best(&|| drop(black_box(decode(black_box(&bytes))))));
}
fn main() {
    Placement::run(16384, &[600, 900, 5000, 1]);
    Report::run(1, &[9000, 1 << 31, 1 << 46, 1, 0, 400_000, 200]);
    Flow::run(732, &[1 << 47, 1 << 47, 1 << 47, 1, 1 << 36, 1 << 20, 1 << 62, 1 << 62, 1 << 62, 1 << 50]);
}
