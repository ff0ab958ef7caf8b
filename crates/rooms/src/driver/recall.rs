//! The rows that neither the network nor a member may have any more, of which the node keeps a copy.

use base::codec;

use super::{Driver, Slot};
use crate::Room;
use crate::room::Part;

impl<E: Clone> Driver<E> {
    /// Whether the [saved](super::Saved) row with this key is one.
    pub fn is_irreplaceable(key: &[u8]) -> bool {
        matches!(
            codec::decode(key),
            Ok(Slot::Room(_, Part::Record(_) | Part::Credential(..) | Part::Secret(_)))
        )
    }

    /// Whether such a row is undamaged.
    pub fn is_sound(key: &[u8], value: &[u8]) -> bool {
        matches!(codec::decode(key), Ok(Slot::Room(id, part)) if Room::is_sound(id, part, value))
    }

    /// Takes in those of such rows that its rooms lack, as if their logs had brought them.
    pub fn recall(&mut self, rows: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) {
        for (key, value) in rows.into_iter().filter(|it| Self::is_irreplaceable(&it.0)) {
            if let Ok(slot @ Slot::Room(id, part)) = codec::decode(&key)
                && let Some(space) = self.spaces.get_mut(&id)
                && space.room.save(part).is_none()
                && space.room.load(part, &value).is_some()
            {
                space.room.recheck_keys();
                // What a crash has kept from the copy may be of any age.
                space.expiry.note(base::Stamp(0));
                self.cx.save(slot, Some(value));
                self.touched.insert(id);
            }
        }
    }
}
