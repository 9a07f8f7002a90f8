//! Reads and writes the items of a connection, whether or not they are raw bytes.

use bytes::{Buf, Bytes};
use offshoot_graph::{Arena, Shape, Type, View, item};
use offshoot_treatment::Fault;

pub fn item_type(shape: &Shape) -> &Type {
    let (Shape::Stream(item) | Shape::Block(item)) = shape;
    item
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    Raw,
    Items,
}

impl Encoding {
    pub fn of(shape: &Shape) -> Self {
        if matches!(shape, Shape::Stream(Type::Byte)) { Self::Raw } else { Self::Items }
    }

    /// For an output that is made of values alone, and so has no bodies to give to files.
    pub fn of_values(shape: &Shape) -> Result<Self, Fault> {
        match shape {
            Shape::Stream(Type::File) => Err(Fault::Failed("this can't give files: use `each` or `file`".into())),
            _ => Ok(Self::of(shape)),
        }
    }

    #[inline(always)]
    pub fn take<'a, 'batch: 'a>(self, batch: &mut &'batch [u8], arena: &'a Arena) -> View<'a> {
        match self {
            Self::Raw => View::Int(batch.get_u8().into()),
            Self::Items => item::take_view(batch, arena),
        }
    }

    /// Moves one item to `out`, as part of a list or a record.
    #[inline(always)]
    pub fn copy_as_part(self, batch: &mut &[u8], out: &mut Vec<u8>) {
        match self {
            Self::Raw => item::put_view(View::Int(batch.get_u8().into()), out),
            Self::Items => out.extend_from_slice(item::take_encoded(batch)),
        }
    }

    #[inline(always)]
    pub fn put(self, item: View<'_>, out: &mut Vec<u8>) -> Result<(), Fault> {
        match self {
            Self::Raw => out.push(to_byte(item.as_int())?),
            Self::Items => item::put_view(item, out),
        }
        Ok(())
    }

    /// Splits off `count_max` items, or all if there are fewer, and counts them.
    pub fn split(self, batch: &mut Bytes, count_max: u64) -> (Bytes, u64) {
        let (mut rest, mut count) = (&batch[..], 0);
        match self {
            Self::Raw => {
                count = count_max.min(rest.len() as u64);
                rest.advance(count as usize);
            }
            Self::Items => {
                while count < count_max && !rest.is_empty() {
                    item::take_encoded(&mut rest);
                    count += 1;
                }
            }
        }
        (batch.split_to(batch.len() - rest.len()), count)
    }
}

#[inline]
fn to_byte(number: i64) -> Result<u8, Fault> {
    number.try_into().map_err(|_| Fault::Failed(format!("{number} isn't a Byte, which is 0 to 255")))
}
