//! Decides what runs and how, and decides again as the facts come in.

pub mod query;
