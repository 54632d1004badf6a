//! What every operator needs: batches, hashing, spill files, yielding and failures.

pub mod batch;
pub mod bits;
pub mod disk;
pub mod exec;
pub mod failure;
pub mod gather;
pub mod hash;
pub mod hash_sample;
pub mod holdings;
pub mod hot_keys;
pub mod lanes;
pub mod meter;
pub mod narrow;
pub mod nul_bytes;
pub mod nulls;
pub mod numerics;
pub mod pace;
pub mod prefetch;
pub mod simd;
pub mod sketch;
pub mod type_names;
pub mod uuids;
pub mod view_memo;
pub mod views;
pub mod words;
pub mod zones;
