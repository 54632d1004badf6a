//! What SQL means in Pivotwell: DataFusion's dialect, with PostgreSQL's meaning where the two
//! differ on a result. `docs/dialect.md` lists the differences from both.
//!
//! | Step         | Modules, in order                                         | Yields              |
//! |--------------|-----------------------------------------------------------|---------------------|
//! | [`parse`]    | `parse`, `limits`, `accepted`                             | statements          |
//! | [`plan`]     | `syntax`, `bind`, `with`                                  | the plan as written |
//! | [`optimize`] | `typing`, `subquery`, `simplify`, `pushdown`,             | a plan to lower     |
//! |              | `collecting`, `grouping`, `guards`, `series`              |                     |
//!
//! Whoever runs a plan then has [`defer_errors`] keep it from raising errors that the answer does not need.
//!
//! Plans call the `functions` and `aggregates` of [`session_state`], which workers find by name.

mod accepted;
mod aggregates;
pub mod algebra;
pub mod barrier;
mod bind;
mod catalog_joins;
mod collecting;
mod deferral;
pub mod effects;
mod empty;
mod error;
mod functions;
mod grouping;
mod guards;
mod limits;
mod local_time;
mod names;
mod optimize;
mod parse;
mod picking;
mod plan;
mod pushdown;
mod sampling;
mod series;
mod session;
mod simplify;
pub mod single_use;
pub mod size;
mod sql_type;
mod subquery;
mod syntax;
#[cfg(test)]
mod tests;
mod typing;
mod unread;
mod views;
mod with;

pub use accepted::check as check_accepted;
pub use aggregates::{
    Bracket, Collector, Copies, Fold, Narrower, Samples, checked, has_few_states,
    is_exact_aggregate, keeping_states, weighted,
};
pub use algebra::values;
pub use bind::{TABLE_OID, TableKeys, VECTORS, print_vectors, printed, vector_columns};
pub use deferral::defer_errors;
pub use empty::assume_empty;
pub use error::{raise, to_error};
pub use functions::first_match::{first_match_order, rank_matches};
pub use functions::partition::iceberg_partition;
pub use functions::{
    Applied, Attempt, CHECK_CHANGE, CHECK_POLICY, CHECK_ROW, CHECK_UNIQUE, CHECKED, FIT_DIGITS,
    FIT_LENGTH, FIT_SCALE, Json, NAMED_CAST, PROVISIONAL, PROVISIONAL_NUMERIC, TO_CHARACTER, UUID,
    array_items, as_cast, cut_to, float_text, has_dimensions, holds_plain_numeric, is_internal,
    is_number, is_plain_numeric, is_round_number, is_row, moved_range_keys, operator_of,
    padded_width, plain_numeric, print, provisional_type, quote_name, read_bytea, type_as_written,
    with_dimensions, with_type, written_cast,
};
pub use limits::check_length;
pub use local_time::{
    StartTimes, WRITTEN_IN, in_time_zone, offset_now, origin, set_start_times, set_time_zone,
    written_in,
};
pub use names::{column_names, folded, of_item as item_name, quote_identifier};
pub use optimize::{optimize, optimize_for_client, parameter_types};
pub use parse::{
    DO_NOTHING, INDEX_PREDICATE, UNSTATED_FORMAT, WHOLE_ROW, change_after_with, parse,
    parse_unlocated, tokenize, tokens_until_error,
};
pub use plan::plan;
pub use sampling::split_sample;
pub use session::{CATALOG, SCHEMA, is_scalar, rounded_time, session_state};
pub use sql_type::{BaseType, Modifier, SqlType};
pub use subquery::{reference_to, subquery_of};
pub use syntax::{
    MOST_DIMENSIONS, beyond_decimals, builds_json, call, inner_arrays, is_row_function,
    macro_names, name_with_queries_in, typed_as, without_dimensions, yields_rows,
};
pub use typing::{
    ParameterTypes, declared_types, field_has_spellings, have_modifiers, input_schema,
    limits_series, rows_ahead, with_own_spaces, with_spaces,
};
pub use unread::without_unread_lists;
pub use views::{
    Found, Meaning, PolicyCondition, PolicySource, ReadColumn, Relations, RowCheck, RowFilter,
    RowUse, SealedViews, StoredView, UsedRelations, keep_names_and_types, nest_after_natural_joins,
    no_past_of, outdated_policy, relations_of_view, set_times, table_name, with_names_lowered,
    written_relations, written_times,
};
pub use with::{apart_from, compute_once, computed_once};
