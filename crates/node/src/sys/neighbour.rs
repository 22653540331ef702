//! Keeps a path's datagrams in order while the kernel looks up its next hop's link address.
//!
//! Datagrams that wait for ARP or neighbour discovery are sent by the core that gets the answer. If that core has another
//! transmit queue than the worker's, later datagrams overtake them. So a socket whose neighbour is in doubt gives the
//! kernel one datagram, and no more until that one has left.

/// What is known of a path's neighbour entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Neighbour {
    Unknown,
    /// The kernel has one datagram at most, and that shows whether the address is known.
    Tried,
    Known,
}

impl Neighbour {
    /// How many datagrams the kernel may be given now. `is_drained` is asked only while there is doubt.
    pub fn allowance(&mut self, is_drained: impl FnOnce() -> bool) -> usize {
        if *self != Self::Known && !is_drained() {
            return 0;
        }
        if *self == Self::Unknown {
            return 1;
        }
        *self = Self::Known;
        usize::MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_datagram_goes_into_an_empty_socket_and_the_rest_when_it_has_left() {
        let allowances = |mut neighbour: Neighbour| [false, true].map(|is| neighbour.allowance(|| is));
        assert_eq!(allowances(Neighbour::Unknown), [0, 1]);
        assert_eq!(allowances(Neighbour::Tried), [0, usize::MAX]);
        assert_eq!(allowances(Neighbour::Known), [usize::MAX; 2]);
    }
}
