//! What every operator needs: batches, hashing, spill files, yielding and failures.

pub mod batch;
pub mod bits;
pub mod disk;
pub mod exec;
pub mod failure;
pub mod hash;
pub mod holdings;
pub mod hot_keys;
pub mod meter;
pub mod nul_bytes;
pub mod nulls;
pub mod numerics;
pub mod pace;
pub mod sketch;
pub mod zones;
