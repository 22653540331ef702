//! The MSS of each connection that has a [small](crate::tcp::Segment::small_mss) one.
//!
//! A record has no room for it, and few need it. So it lies beside the records, and a table that has had none pays nothing.

use super::{FlowTable, Place, SmallMss, Use};

impl FlowTable {
    #[inline(always)]
    pub fn small_mss(&self, place: Place) -> Option<u16> {
        (self.records[place.index()].used == Use::SmallMss).then(|| self.stored_mss(place))?
    }

    #[cold]
    fn stored_mss(&self, place: Place) -> Option<u16> {
        Some(self.small_mss.as_ref()?.0[place.index()])
    }

    /// Those of the places that have one, by their positions in the list.
    pub fn small_mss_among(&self, places: &[Place]) -> Vec<(u32, u16)> {
        let places = if self.small_mss.is_some() { places } else { &[] };
        (0..).zip(places).filter_map(|(position, &place)| Some((position, self.small_mss(place)?))).collect()
    }

    /// For a place that is in use. Its flow leaves the fast path for the rest of its life.
    #[cold]
    pub fn lower_mss(&mut self, place: Place, mss: u16) {
        let mss = self.small_mss(place).map_or(mss, |known| known.min(mss));
        let SmallMss(all) = &mut **self.small_mss.get_or_insert_default();
        all.resize(self.records.len(), 0);
        (all[place.index()], self.records[place.index()].used) = (mss, Use::SmallMss);
        self.update(place, |_| ());
    }
}
