//! How other threads reach a machine.

use std::sync::Arc;
use std::sync::mpsc::SyncSender;

use ferry_protocol::Counter;
use ferry_protocol::ring::{Offer, Ring};
use ferry_wire::Time;

use crate::counters::Snapshot;

type Call<M> = Box<dyn FnOnce(&mut M, Time) + Send>;

pub(super) enum Request<M> {
    Call(Call<M>),
    Ring(Offer, Ring),
    Stop,
}

/// Runs closures on a machine's thread, in order. The machine is polled after them.
pub struct Remote<M> {
    pub(super) requests: SyncSender<Request<M>>,
    pub(super) waker: Arc<mio::Waker>,
    pub(super) snapshot: Arc<Snapshot>,
}

impl<M> Remote<M> {
    /// Waits if the queue is full, so the machine's own thread must not use it. Does nothing once the
    /// driver has ended.
    pub fn call(&self, call: impl FnOnce(&mut M, Time) + Send + 'static) {
        self.request(Request::Call(Box::new(call)));
    }

    /// Never waits. False if the queue is full, or the driver has ended.
    pub fn try_call(&self, call: impl FnOnce(&mut M, Time) + Send + 'static) -> bool {
        self.requests.try_send(Request::Call(Box::new(call))).is_ok() && self.waker.wake().is_ok()
    }

    /// Has [`Driver::run`](super::Driver::run) return.
    pub fn stop(&self) {
        self.request(Request::Stop);
    }

    /// The same from the machine's own thread. If the queue is full it does nothing, so ask each turn.
    pub fn try_stop(&self) {
        if self.requests.try_send(Request::Stop).is_ok() {
            self.waker.wake().ok();
        }
    }

    /// The machine's and the driver's, as last published.
    pub fn counters(&self) -> Vec<Counter> {
        self.snapshot.latest()
    }

    pub(super) fn give_ring(&self, offer: Offer, ring: Ring) {
        self.request(Request::Ring(offer, ring));
    }

    fn request(&self, request: Request<M>) {
        self.requests.send(request).ok();
        self.waker.wake().ok();
    }
}

impl<M> Clone for Remote<M> {
    fn clone(&self) -> Self {
        Self { requests: self.requests.clone(), waker: self.waker.clone(), snapshot: self.snapshot.clone() }
    }
}
