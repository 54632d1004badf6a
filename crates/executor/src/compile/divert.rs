//! Runs a [`Diversion`]: the rows of the task's own keys flow on, and the others go to an exchange.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, BooleanArray};
use arrow::buffer::BooleanBuffer;
use datafusion::common::Result;
use futures::{StreamExt, TryStreamExt};
use pivotwell_operators::join::{integer_range, rows_where};
use pivotwell_protocol::{Diversion, Span};
use pivotwell_runtime::exec::Exec;
use pivotwell_runtime::zones::{signed, signed_ordinals};

use super::sink::Outputs;
use super::stream::StreamExec;
use super::{Plan, position};

pub(super) fn divert(
    diversion: &Diversion,
    own_keys: &[Span],
    input: Plan,
    outputs: &mut Outputs,
) -> Result<Plan> {
    let own = own_keys.iter().filter(|_| diversion.field.is_some());
    let own: Arc<[_]> = own.map(|span| signed(span.least)..=signed(span.most)).collect();
    let key = position(&input.schema(), diversion.key)?;
    let write = outputs.side_output(&diversion.sink, &input.schema())?;
    let exec = StreamExec::new("DivertExec", input, move |batches, _| {
        let (own, write) = (own.clone(), write.clone());
        let kept = batches.try_filter_map(move |batch| {
            let (is_own, write) = (within(batch.column(key), &own), write.clone());
            async move {
                let is_own = is_own?;
                if is_own.false_count() == 0 {
                    return Ok(Some(batch));
                }
                write(rows_where(&batch, &!is_own.values())?).await?;
                Ok(Some(rows_where(&batch, is_own.values())?).filter(|it| it.num_rows() > 0))
            }
        });
        kept.boxed()
    });
    Ok(exec.into_plan())
}

/// NULL is in no span.
fn within(keys: &dyn Array, spans: &[RangeInclusive<i128>]) -> Result<BooleanArray> {
    let Some(mut latest) = spans.first() else {
        return Ok(BooleanBuffer::new_unset(keys.len()).into());
    };
    // Most batches lie within one span, which their least and greatest key show.
    if keys.data_type().is_signed_integer()
        && let Some((least, most)) = integer_range(keys)
        && let Some(span) = spans.get(spans.partition_point(|span| *span.end() < most))
        && *span.start() <= least
    {
        let all = || BooleanBuffer::new_set(keys.len());
        return Ok(keys.nulls().map_or_else(all, |valid| valid.inner().clone()).into());
    }
    let keys = signed_ordinals(keys)?;
    // The keys come nearly in order, so most lie in the span of the one before.
    let inside = BooleanBuffer::collect_bool(keys.len(), |row| {
        let key = keys.values()[row];
        latest.contains(&key) || {
            let next = spans.get(spans.partition_point(|span| *span.end() < key));
            next.filter(|span| span.contains(&key)).inspect(|span| latest = span).is_some()
        }
    });
    Ok(keys.nulls().map_or(inside.clone(), |valid| &inside & valid.inner()).into())
}
