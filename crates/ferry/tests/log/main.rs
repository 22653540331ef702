//! The log on real etcd processes: the store's contract, and what members do with old and empty disks.

mod backups;
mod contract;
mod damage;
mod disks;
mod leaving;
mod members;
mod migration;
mod moving;
mod parts;
mod stock;
mod trouble;
mod writer;
