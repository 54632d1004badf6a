//! Reads and writes Parquet and CSV, in folders and in buckets.

pub mod csv;
pub mod footer;
pub mod intervals;
mod pandas;
pub mod scan;
pub mod storage;
pub mod thrift;
pub mod write;
