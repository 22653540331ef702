//! How flow records travel between builds whose records differ.
//!
//! A tag in front of each field of each record would make a move slower and half as long again. So a patch names the
//! fields once, in its header (format 7's go without saying), and its records follow with no tags. When those are the reader's own fields, as they are
//! outside an upgrade, records are copied as they lie in memory. Otherwise they are rearranged field by field.

use std::borrow::Cow;
use std::mem::offset_of;

use ferry_wire::format::FIRST_TAGGED;

use crate::clock::{Deadline, Timeout};
use crate::record::{Flow, Record};
use crate::tcp::Tracker;

/// A field's tag and its size in bytes, as a patch's header lists them.
pub type Column = (u8, u8);

/// The fields of a type that travels in a list, in their order in memory.
pub struct Layout(&'static [Field]);

/// A released field keeps its tag, its size and its meaning. A new one gets a new tag, and all zeros must be a valid
/// value for it: that is what it has in a flow that came in an older format.
struct Field {
    tag: u8,
    offset: usize,
    bytes: usize,
    /// The format that brought it.
    since: u8,
}

const fn field<T>(tag: u8, offset: usize, since: u8) -> Field {
    assert!(size_of::<T>() <= u8::MAX as usize);
    Field { tag, offset, bytes: size_of::<T>(), since }
}

/// A flow that has been removed.
pub const FLOW: Layout = Layout::of::<Flow>(&[field::<Flow>(1, 0, 7)]);

pub const RECORD: Layout = Layout::of::<Record>(&[
    field::<Flow>(1, offset_of!(Record, flow), 7),
    #[cfg(feature = "next-format")]
    field::<u16>(5, offset_of!(Record, rehearsal), ferry_wire::VERSION),
    field::<Deadline>(2, offset_of!(Record, deadline), 7),
    field::<Timeout>(3, offset_of!(Record, timeout), 7),
    field::<Tracker>(4, offset_of!(Record, tcp), 7),
]);

impl Layout {
    const fn of<T>(fields: &'static [Field]) -> Self {
        let (mut index, mut end) = (0, 0);
        while index < fields.len() && fields[index].offset == end {
            end += fields[index].bytes;
            index += 1;
        }
        assert!(index == fields.len() && end == size_of::<T>(), "list every field, in its order in memory");
        Self(fields)
    }

    fn width(&self) -> usize {
        self.0.iter().map(|field| field.bytes).sum()
    }

    fn fields_of(&self, format: u8) -> impl Iterator<Item = &Field> {
        self.0.iter().filter(move |field| field.since <= format)
    }

    fn columns(&self, format: u8) -> Vec<Column> {
        self.fields_of(format).map(Field::column).collect()
    }

    /// The fields that [`Self::write`] writes in this format, or none if they are still those of format 7.
    pub fn listed_columns(&self, format: u8) -> Vec<Column> {
        let has_grown = self.fields_of(format).any(|field| field.since > FIRST_TAGGED);
        if has_grown { self.columns(format) } else { Vec::new() }
    }

    /// Appends the items, without the fields that came after `format`.
    #[inline]
    pub fn write<'a>(&self, format: u8, items: impl Iterator<Item = &'a [u8]>, out: &mut Vec<u8>) {
        if self.0.iter().all(|field| field.since <= format) {
            return items.for_each(|item| out.extend_from_slice(item));
        }
        for item in items {
            self.fields_of(format)
                .for_each(|field| out.extend_from_slice(&item[field.offset..][..field.bytes]));
        }
    }

    /// Takes `count` items with these columns from the front of `bytes`, and gives them as they lie in this build's memory.
    /// No columns stand for those of format 7. None if the bytes are too few, or a field that every format has is missing, or one has another size.
    pub fn read<'a>(&self, columns: &[Column], count: u32, bytes: &mut &'a [u8]) -> Option<Cow<'a, [u8]>> {
        if columns.is_empty() {
            return match self.0.iter().all(|field| field.since == FIRST_TAGGED) {
                true => bytes.split_off(..self.width().checked_mul(count as usize)?).map(Cow::from),
                false => self.read(&self.columns(FIRST_TAGGED), count, bytes),
            };
        }
        let width = |columns: &[Column]| columns.iter().map(|&(_, bytes)| usize::from(bytes)).sum::<usize>();
        let list = bytes.split_off(..width(columns).checked_mul(count as usize)?)?;
        if self.0.iter().map(Field::column).eq(columns.iter().copied()) {
            return Some(list.into());
        }
        let mut sources = Vec::new();
        for field in self.0 {
            match columns.iter().position(|&(tag, _)| tag == field.tag) {
                Some(index) if columns[index] == field.column() => {
                    sources.push((width(&columns[..index]), field))
                }
                None if field.since > FIRST_TAGGED => {}
                _ => return None,
            }
        }
        let mut own = vec![0; count as usize * self.width()];
        for (to, from) in own.chunks_exact_mut(self.width()).zip(list.chunks_exact(width(columns))) {
            for &(source, field) in &sources {
                to[field.offset..][..field.bytes].copy_from_slice(&from[source..][..field.bytes]);
            }
        }
        Some(own.into())
    }
}

impl Field {
    fn column(&self) -> Column {
        (self.tag, self.bytes as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Layout = Layout::of::<[u8; 3]>(&[field::<u16>(1, 0, 7), field::<u8>(2, 2, 7)]);
    const NEW: Layout =
        Layout::of::<[u8; 4]>(&[field::<u16>(1, 0, 7), field::<u8>(3, 2, 8), field::<u8>(2, 3, 7)]);

    fn carry(from: &Layout, format: u8, items: &[&[u8]], to: &Layout) -> Vec<u8> {
        let mut bytes = Vec::new();
        from.write(format, items.iter().copied(), &mut bytes);
        let mut rest = &bytes[..];
        let read = to.read(&from.columns(format), items.len() as u32, &mut rest).unwrap();
        assert!(rest.is_empty());
        read.into()
    }

    #[test]
    fn a_new_field_travels_only_in_its_own_format_and_is_otherwise_zero() {
        let new: [&[u8]; 2] = [&[1, 2, 9, 3], &[4, 5, 9, 6]];
        assert_eq!(carry(&OLD, 7, &[&[1, 2, 3], &[4, 5, 6]], &NEW), [1, 2, 0, 3, 4, 5, 0, 6]);
        assert_eq!(carry(&NEW, 7, &new, &OLD), [1, 2, 3, 4, 5, 6]);
        assert_eq!(carry(&NEW, 7, &new, &NEW), [1, 2, 0, 3, 4, 5, 0, 6]);
        assert_eq!(NEW.read(&[], 1, &mut &[1, 2, 3][..]).unwrap()[..], [1, 2, 0, 3]);
        assert_eq!(carry(&NEW, 8, &new, &NEW), new.concat());
        assert_eq!(carry(&NEW, 8, &new, &OLD), [1, 2, 3, 4, 5, 6]);
    }

    #[test]
    fn a_list_that_lacks_a_field_or_gives_it_another_size_is_refused() {
        for columns in
            [&[(1, 2)][..], &[(1, 1), (2, 2)], &[(1, 2), (3, 2), (2, 1)], &[(1, 2), (2, 1), (9, 99)]]
        {
            assert_eq!(NEW.read(columns, 1, &mut &[0; 9][..]), None, "{columns:?}");
        }
    }
}
