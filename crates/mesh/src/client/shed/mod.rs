//! What an origin does so as not to add to an overload.

mod allowance;
mod gate;
mod origin;
mod portion;
mod sessions;
mod shortage;

pub use self::origin::Origin;
pub use self::portion::Portion;
pub use self::sessions::Sessions;
