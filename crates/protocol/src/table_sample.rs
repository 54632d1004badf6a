//! What `TABLESAMPLE` asks of a scan.

use derive_more::Display;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Display, PartialEq, Serialize, Deserialize)]
#[display("TABLESAMPLE {method} ({percent})")]
pub struct TableSample {
    pub method: SampleMethod,
    /// From 0 to 100.
    pub percent: f64,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
#[display(rename_all = "UPPERCASE")]
pub enum SampleMethod {
    /// Each row is taken or left by itself.
    Bernoulli,
    /// Blocks of neighbouring rows are taken or left together.
    System,
}
