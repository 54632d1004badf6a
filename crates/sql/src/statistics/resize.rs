//! `ALTER TABLE … SET`: the statistics that `ANALYZE` would have found at another size.
//!
//! The result is all that is kept, so the size before is really forgotten.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use pivotwell_catalog::{ColumnStatistics, Statistics};
use pivotwell_protocol::{Bytes, Rows};

use super::{row_width, total_bytes};

/// A column with a distinct value for every so many rows, or more, gains values as it gains rows.
/// PostgreSQL draws the same line.
const KEY_LIKE_SHARE: f64 = 0.1;

/// With only `rows`, the widths stay. With only `bytes`, the rows do.
pub(crate) fn resize(old: &Statistics, rows: Option<Rows>, bytes: Option<Bytes>) -> Statistics {
    let rows = rows.unwrap_or(old.rows);
    let mut columns: Vec<_> =
        old.columns.iter().map(|it| resize_column(it, old.rows.0 as f64, rows.0 as f64)).collect();
    if let (Some(bytes), 1..) = (bytes, rows.0) {
        // Widths never reach 0, so that a later size can still be shared out among them.
        let factor = bytes.0.max(1) as f64 / rows.0 as f64 / row_width(&columns);
        columns.iter_mut().for_each(|column| column.width *= factor);
    }
    let sample = old.sample.as_ref().filter(|_| rows.0 > 0);
    Statistics {
        rows,
        bytes: bytes.unwrap_or_else(|| total_bytes(rows, &columns)),
        columns,
        sample: sample.map(|it| it.slice(0, (it.num_rows() as u64).min(rows.0) as usize)),
    }
}

fn resize_column(old: &ColumnStatistics, old_rows: f64, rows: f64) -> ColumnStatistics {
    let width = old.width;
    if rows == 0.0 {
        return ColumnStatistics { distinct: Some(0.0), width, ..ColumnStatistics::default() };
    }
    if old_rows == 0.0 {
        return ColumnStatistics { width, ..ColumnStatistics::default() };
    }
    let (factor, old_values) = (rows / old_rows, old_rows * (1.0 - old.null_share));
    let is_closed = matches!(old.range, Some((ScalarValue::Boolean(_), _)));
    let distinct = old.distinct.map(|distinct| match distinct {
        0.0 => 0.0,
        _ if factor < 1.0 => distinct_in_sample(distinct, old_values, factor),
        _ if !is_closed && is_key_like(distinct, old_values) => distinct * factor,
        _ => distinct,
    });
    let range = old.range.clone().map(|(min, max)| {
        let stretched = distinct.and_then(|distinct| max_with_room_for(distinct, &min, &max));
        (min, stretched.unwrap_or(max))
    });
    ColumnStatistics { null_share: old.null_share, distinct, range, width }
}

/// The expected number of values that a sample has at least once, if all are equally common.
fn distinct_in_sample(distinct: f64, values: f64, share: f64) -> f64 {
    let copies = (values / distinct).max(1.0);
    let chance_of_being_seen = -(copies * (-share).ln_1p()).exp_m1();
    (distinct * chance_of_being_seen).max(1.0)
}

/// A few values that each repeat are a closed set, even in a table so small that they are many for
/// its size: five regions among 25 nations.
fn is_key_like(distinct: f64, values: f64) -> bool {
    distinct >= 0.9 * values || (distinct > KEY_LIKE_SHARE * values && distinct >= 100.0)
}

/// The greatest value that an integer column needs for so many, if that is more than it has.
fn max_with_room_for(distinct: f64, min: &ScalarValue, max: &ScalarValue) -> Option<ScalarValue> {
    let data_type = Some(max.data_type()).filter(DataType::is_integer)?;
    let number = |value: &ScalarValue| i64::try_from(value.cast_to(&DataType::Int64).ok()?).ok();
    let needed = number(min)?.saturating_add(distinct as i64 - 1);
    let bits = 8 * data_type.primitive_width()? as u32;
    let needed = needed.min(i64::MAX >> (64 - bits));
    (needed > number(max)?).then(|| ScalarValue::from(needed).cast_to(&data_type).ok())?
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int32Array, RecordBatch};

    use super::*;

    /// A million rows: a key, a reference to 250,000 parents, a status, and nothing but NULLs.
    fn shipments() -> Statistics {
        let column = |distinct: i32, null_share| ColumnStatistics {
            null_share,
            distinct: Some(distinct.into()),
            range: (distinct > 0).then(|| (1.into(), distinct.into())),
            width: 4.0,
        };
        let sampled = Arc::new(Int32Array::from_iter_values(0..4096)) as ArrayRef;
        Statistics {
            rows: Rows(1_000_000),
            bytes: Bytes(16_000_000),
            columns: vec![
                column(1_000_000, 0.0),
                column(250_000, 0.0),
                column(5, 0.2),
                column(0, 1.0),
            ],
            sample: RecordBatch::try_from_iter([("id", sampled)]).ok(),
        }
    }

    fn distinct(statistics: &Statistics) -> Vec<u64> {
        statistics.columns.iter().map(|it| it.distinct.unwrap().round() as u64).collect()
    }

    #[test]
    fn shrinking_leaves_what_a_sample_would_hold() {
        let small = resize(&shipments(), Some(Rows(1000)), None);
        assert_eq!(distinct(&small), [1000, 999, 5, 0]);
        assert_eq!((small.bytes, small.columns[2].null_share), (Bytes(16_000), 0.2));
        assert_eq!(small.sample.unwrap().num_rows(), 1000);
        assert_eq!(distinct(&resize(&shipments(), Some(Rows(1)), None)), [1, 1, 1, 0]);
    }

    #[test]
    fn growing_scales_keys_and_leaves_closed_sets() {
        let large = resize(&shipments(), Some(Rows(1_000_000_000_000)), None);
        assert_eq!(distinct(&large), [1_000_000_000_000, 250_000_000_000, 5, 0]);
        assert_eq!(large.columns[0].range, Some((1.into(), i32::MAX.into())));
        assert_eq!(large.columns[2].range, shipments().columns[2].range);
    }

    #[test]
    fn widths_follow_the_size() {
        let wide = resize(&shipments(), Some(Rows(50)), Some(Bytes(4000)));
        assert_eq!((wide.bytes, wide.columns[0].width), (Bytes(4000), 20.0));
        let narrow = resize(&shipments(), None, Some(Bytes(4_000_000)));
        assert_eq!((narrow.rows, narrow.columns[0].width), (Rows(1_000_000), 1.0));
        assert_eq!(distinct(&narrow), distinct(&shipments()));
    }

    #[test]
    fn a_table_said_to_be_empty_remembers_nothing_and_can_grow_again() {
        let empty = resize(&shipments(), Some(Rows(0)), Some(Bytes(0)));
        assert_eq!((distinct(&empty), &empty.sample), (vec![0; 4], &None));
        let weightless = resize(&empty, Some(Rows(10)), Some(Bytes(0)));
        let again = resize(&weightless, Some(Rows(100)), Some(Bytes(1600)));
        assert_eq!((again.columns[0].distinct, again.columns[0].width.round()), (None, 4.0));
    }
}
