//! Counted quantities. Estimates are plain `f64`s, so that they cannot be mistaken for counts.

use derive_more::{Add, AddAssign, Display, Sub, SubAssign, Sum};
use serde::{Deserialize, Serialize};

/// A number of rows.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Add, AddAssign, Sub, SubAssign, Sum, Serialize, Deserialize)]
pub struct Rows(pub u64);

/// A number of bytes. For rows, it is their size in memory as compact Arrow arrays.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Add, AddAssign, Sub, SubAssign, Sum, Serialize, Deserialize)]
#[display("{}", bytesize::ByteSize(*_0))]
pub struct Bytes(pub u64);

impl Bytes {
    pub const fn kib(count: u64) -> Self {
        Self(count << 10)
    }

    pub const fn mib(count: u64) -> Self {
        Self(count << 20)
    }
}

impl std::str::FromStr for Bytes {
    type Err = String;

    /// Reads `4096`, `10MB` or `4GiB`.
    fn from_str(text: &str) -> Result<Self, String> {
        text.parse::<bytesize::ByteSize>().map(|size| Self(size.0))
    }
}

/// The size of a set of rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(Add, AddAssign, Sum, Serialize, Deserialize)]
pub struct Size {
    pub rows: Rows,
    pub bytes: Bytes,
}
