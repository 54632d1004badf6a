//! PostgreSQL's types, and the text and binary forms of their values.

pub mod numeric;
pub mod rows;
pub mod text;
pub mod types;

pub use rows::{TextColumn, as_text};
pub use types::{
    check_text, described, numeric_modifier, postgres_type, type_modifier, type_size,
    with_utc_offset, with_vectors,
};
