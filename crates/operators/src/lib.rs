//! The physical operators that are our own: the join, the exchange, and what they share.

pub mod aggregate;
pub mod batch;
mod bits;
pub mod csv;
pub mod disk;
pub mod exchange;
pub mod exec;
pub mod failure;
pub mod footer;
pub mod handover;
pub mod hash;
mod intervals;
pub mod join;
pub mod kernels;
pub mod numerics;
pub mod pace;
pub mod runtime_filter;
pub mod scan;
pub mod shortlist;
pub mod sketch;
pub mod sort;
pub mod storage;
mod thrift;
pub mod write;
pub mod zones;
