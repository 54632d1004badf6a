//! What is believed about the values of one column, and how that carries through expressions.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{BinaryExpr, Case, Cast, Expr, Operator, TryCast};
use pivotwell_catalog::Statistics;
use pivotwell_dialect::Attempt;
pub(super) use pivotwell_dialect::effects::checked_operation;
use pivotwell_planner::query::Column;
use pivotwell_protocol::ColumnId;

use super::{Estimator, SampleId};
use pivotwell_executor::program;

const DAY_SECONDS: f64 = 86_400.0;
const YEAR_DAYS: f64 = 365.2425;

#[derive(Clone, Debug, Default)]
pub(crate) struct Profile {
    /// The average bytes of a value in memory.
    pub width: f64,
    pub(super) null_share: f64,
    /// In the whole of the table that the values come from.
    pub(super) distinct: Option<f64>,
    /// The most distinct values that there can be, whatever the row count.
    pub(super) limit: Option<f64>,
    /// The least and the greatest value, as [`position`] gives them.
    pub(super) range: Option<(f64, f64)>,
    /// The gap between neighbouring values, or zero if they have none.
    pub(super) grain: f64,
    /// The sample that has some of these values, and its field.
    pub(super) origin: Option<(SampleId, usize)>,
}

impl Profile {
    pub fn of_type(data_type: &DataType) -> Self {
        let limit = match data_type {
            DataType::Null => Some(1.0),
            DataType::Boolean => Some(2.0),
            DataType::Int8 | DataType::UInt8 => Some(256.0),
            DataType::Int16 | DataType::UInt16 => Some(65_536.0),
            _ => None,
        };
        Self { width: usual_width(data_type), limit, grain: grain(data_type), ..Self::default() }
    }

    pub fn of_catalog(
        data_type: &DataType,
        table: &Statistics,
        sample: Option<SampleId>,
        field: usize,
    ) -> Self {
        let mut profile = Self { origin: sample.map(|id| (id, field)), ..Self::of_type(data_type) };
        let Some(known) = table.columns.get(field) else { return profile };
        if known.width > 0.0 {
            profile.width = known.width;
        }
        profile.null_share = known.null_share;
        profile.distinct = known.distinct;
        let range = known.range.as_ref().and_then(|(min, max)| position(min).zip(position(max)));
        profile.within(range)
    }

    /// Of values that are all at hand. They are taken to be distinct, as lookup lists are.
    pub fn of_array(values: &ArrayRef) -> Self {
        let rows = values.len().max(1) as f64;
        let mut profile = Self::of_type(values.data_type()).at_most(rows);
        profile.null_share = values.logical_null_count() as f64 / rows;
        profile.distinct = profile.limit;
        if let Some(texts) = values.as_string_view_opt() {
            let bytes = texts.views().inner().len() + texts.total_buffer_bytes_used();
            profile.width = profile.width.max(bytes as f64 / rows);
        }
        profile
    }

    pub fn of_series(start: i64, step: i64, rows: u64) -> Self {
        let (first, last) = (start as f64, start as f64 + step as f64 * (rows.max(1) - 1) as f64);
        let profile = Self { distinct: Some(rows as f64), ..Self::of_type(&DataType::Int64) };
        profile.within(Some((first.min(last), first.max(last)))).at_most(rows as f64)
    }

    pub fn at_most(mut self, values: f64) -> Self {
        let limit = self.limit.map_or(values, |own| own.min(values)).max(1.0);
        self.limit = Some(limit);
        self.distinct = self.distinct.map(|own| own.min(limit));
        self
    }

    fn within(mut self, range: Option<(f64, f64)>) -> Self {
        self.range = range.filter(|(min, max)| min <= max && (max - min).is_finite());
        match self.range {
            Some((min, max)) if self.grain > 0.0 => {
                let values = ((max - min) / self.grain).round() + 1.0;
                self.at_most(values)
            }
            _ => self,
        }
    }

    /// The best guess at the number of distinct values.
    pub(super) fn values(&self) -> Option<f64> {
        self.distinct.or(self.limit).map(|values| values.max(1.0))
    }

    pub fn for_planner(&self, name: String) -> Column {
        let Self { width, distinct, limit: distinct_limit, null_share, .. } = *self;
        Column { name, width, distinct, distinct_limit, null_share, ..Column::default() }
    }

    /// Of a function of these values alone, which has no more distinct values than they.
    fn mapped(&self, result: &DataType) -> Self {
        let mut mapped = Self { null_share: self.null_share, ..Self::of_type(result) };
        mapped.distinct = self.distinct;
        self.limit.into_iter().chain(mapped.limit).fold(mapped, Self::at_most)
    }
}

impl Estimator {
    /// Of a column that has the values of all of `sources`.
    pub fn merge(&self, data_type: &DataType, sources: impl Iterator<Item = ColumnId>) -> Profile {
        merge(data_type, &sources.map(|id| self.profile(id).clone()).collect::<Vec<_>>())
    }

    /// Of the result of an expression or a call.
    #[recursive::recursive]
    pub fn derive(&self, expr: &Expr, result: &DataType) -> Profile {
        match expr {
            Expr::Column(column) => program::column_id(&column.name)
                .map_or_else(Profile::default, |id| self.profile(id).clone()),
            Expr::Literal(value, _) => literal(value),
            _ if let Some((Attempt::Value, tried)) = Attempt::of(expr) => {
                self.derive(tried, result)
            }
            Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
                self.cast(expr, field.data_type(), result)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                self.arithmetic(left, *op, right, result)
            }
            Expr::Case(Case { when_then_expr, else_expr, .. }) => {
                let outcomes = when_then_expr.iter().map(|(_, then)| then).chain(else_expr);
                merge(result, &outcomes.map(|own| self.derive(own, result)).collect::<Vec<_>>())
            }
            Expr::ScalarFunction(call) if !expr.is_volatile() => match checked_operation(expr) {
                Some((left, op, right)) => self.arithmetic(left, op, right, result),
                None => match pivotwell_dialect::as_cast(expr) {
                    Some((value, to)) => self.cast(value, &to, result),
                    None => self.function(call, result),
                },
            },
            Expr::AggregateFunction(call) if matches!(call.func.name(), "min" | "max") => {
                let input = call.params.args.first().map(|arg| self.derive(arg, result));
                Profile { origin: None, distinct: None, ..input.unwrap_or_default() }
            }
            _ => Profile::of_type(result),
        }
    }

    fn cast(&self, value: &Expr, to: &DataType, result: &DataType) -> Profile {
        let input = self.derive(value, result);
        let keeps_positions = pivotwell_dialect::is_number(to) || to.is_temporal();
        let mut cast = input.mapped(to).within(input.range.filter(|_| keeps_positions));
        if to.is_string() {
            cast.width = input.width.max(cast.width);
        }
        cast
    }

    fn arithmetic(&self, left: &Expr, op: Operator, right: &Expr, result: &DataType) -> Profile {
        let (input, constant) = match (left, right) {
            (input, Expr::Literal(constant, _)) => (self.derive(input, result), constant),
            (Expr::Literal(..), input) => return self.derive(input, result).mapped(result),
            _ => return Profile::of_type(result),
        };
        let mapped = input.mapped(result);
        let Some(by) = position(constant) else { return mapped };
        let moved = |to: &dyn Fn(f64) -> f64| input.range.map(|(min, max)| (to(min), to(max)));
        match op {
            Operator::Plus => mapped.within(moved(&|value| value + by)),
            Operator::Minus => mapped.within(moved(&|value| value - by)),
            Operator::Multiply => mapped.within(moved(&|value| value * by)),
            Operator::Divide => mapped.within(moved(&|value| value / by)),
            Operator::Modulo if constant.data_type().is_integer() => {
                Profile { grain: 1.0, ..mapped }.within(Some((0.0, by.abs() - 1.0)))
            }
            _ => mapped,
        }
    }

    fn function(&self, call: &ScalarFunction, result: &DataType) -> Profile {
        let mut variable = call.args.iter().filter(|arg| !matches!(arg, Expr::Literal(..)));
        let (Some(only), None) = (variable.next(), variable.next()) else {
            return Profile::of_type(result);
        };
        let input = self.derive(only, result);
        let mut mapped = input.mapped(result);
        let unit = call.args[0].as_literal().and_then(|unit| unit.try_as_str().flatten());
        let unit = unit.unwrap_or_default().to_lowercase();
        match (call.name(), cycle(&unit), unit_days(&unit).zip(input.range)) {
            ("date_part" | "extract", Some(cycle), _) => {
                Profile { grain: 1.0, ..mapped }.within(Some(cycle))
            }
            ("date_part" | "extract", _, Some((YEAR_DAYS, (min, max)))) => {
                let year = |days: f64| (1970.0 + (days + 0.5) / YEAR_DAYS).floor();
                Profile { grain: 1.0, ..mapped }.within(Some((year(min), year(max))))
            }
            ("date_trunc", _, Some((grain, range))) => {
                Profile { grain, ..mapped }.within(Some(range))
            }
            (
                "lower" | "upper" | "btrim" | "ltrim" | "rtrim" | "coalesce" | "nullif"
                | "__nullif_float",
                ..,
            ) => {
                mapped.width = match only {
                    // Text is cast to the one layout that the function takes.
                    Expr::Cast(cast) if result.is_string() => self.derive(&cast.expr, result).width,
                    _ => input.width,
                };
                mapped
            }
            _ => mapped,
        }
    }
}

fn literal(value: &ScalarValue) -> Profile {
    let mut profile = Profile::of_type(&value.data_type()).at_most(1.0);
    profile.null_share = f64::from(value.is_null());
    profile.within(position(value).map(|at| (at, at)))
}

/// The sources are taken to overlap, as the same column of similar tables does, unless all of them
/// are constants.
fn merge(data_type: &DataType, sources: &[Profile]) -> Profile {
    let mut merged = Profile::of_type(data_type);
    if sources.is_empty() {
        return merged;
    }
    let mean = |of: fn(&Profile) -> f64| sources.iter().map(of).sum::<f64>() / sources.len() as f64;
    if data_type.primitive_width().is_none() {
        merged.width = mean(|source| source.width);
    }
    merged.null_share = mean(|source| source.null_share);
    let varied = || sources.iter().filter(|source| source.limit != Some(1.0));
    let distinct: Option<Vec<_>> = varied().map(|source| source.distinct).collect();
    merged.distinct = distinct.and_then(|counts| counts.into_iter().reduce(f64::max));
    let ranges = sources.iter().filter(|source| source.null_share < 1.0).map(|source| source.range);
    let range = ranges.reduce(|a, b| a.zip(b).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1))));
    let limit: Option<f64> = sources.iter().map(|source| source.limit).sum();
    limit.into_iter().fold(merged.within(range.flatten()), Profile::at_most)
}

/// Where a number or a time lies on a line. Times are in days, so that all their types compare.
pub(super) fn position(value: &ScalarValue) -> Option<f64> {
    use ScalarValue as V;
    let at = match value {
        V::Date32(days) => f64::from((*days)?),
        V::Date64(time) | V::TimestampMillisecond(time, _) => (*time)? as f64 / 1e3 / DAY_SECONDS,
        V::TimestampSecond(time, _) => (*time)? as f64 / DAY_SECONDS,
        V::TimestampMicrosecond(time, _) => (*time)? as f64 / 1e6 / DAY_SECONDS,
        V::TimestampNanosecond(time, _) => (*time)? as f64 / 1e9 / DAY_SECONDS,
        V::IntervalMonthDayNano(Some(span)) => {
            let days = f64::from(span.months) * YEAR_DAYS / 12.0 + f64::from(span.days);
            days + span.nanoseconds as f64 / 1e9 / DAY_SECONDS
        }
        _ if value.data_type().is_numeric() => match value.cast_to(&DataType::Float64) {
            Ok(V::Float64(number)) => number?,
            _ => return None,
        },
        _ => return None,
    };
    at.is_finite().then_some(at)
}

fn grain(data_type: &DataType) -> f64 {
    match data_type {
        DataType::Date32 | DataType::Date64 => 1.0,
        DataType::Timestamp(TimeUnit::Second, _) => 1.0 / DAY_SECONDS,
        DataType::Decimal128(_, scale) => 10f64.powi(-i32::from(*scale)),
        other => f64::from(other.is_integer()),
    }
}

/// The values of a part of a date that repeats.
fn cycle(part: &str) -> Option<(f64, f64)> {
    Some(match part {
        "quarter" => (1.0, 4.0),
        "month" => (1.0, 12.0),
        "week" => (1.0, 53.0),
        "day" => (1.0, 31.0),
        "doy" => (1.0, 366.0),
        "dow" => (0.0, 6.0),
        "isodow" => (1.0, 7.0),
        "hour" => (0.0, 23.0),
        "minute" => (0.0, 59.0),
        _ => return None,
    })
}

fn unit_days(unit: &str) -> Option<f64> {
    Some(match unit {
        "year" => YEAR_DAYS,
        "quarter" => YEAR_DAYS / 4.0,
        "month" => YEAR_DAYS / 12.0,
        "week" => 7.0,
        "day" => 1.0,
        "hour" => 3_600.0 / DAY_SECONDS,
        "minute" => 60.0 / DAY_SECONDS,
        _ => return None,
    })
}

fn usual_width(data_type: &DataType) -> f64 {
    match data_type {
        DataType::Null => 0.0,
        DataType::Boolean => 1.0,
        DataType::FixedSizeBinary(bytes) => f64::from(*bytes),
        DataType::Dictionary(_, values) => usual_width(values),
        DataType::Struct(fields) => fields.iter().map(|f| usual_width(f.data_type())).sum(),
        DataType::List(item) | DataType::LargeList(item) => 8.0 * usual_width(item.data_type()),
        other => other.primitive_width().unwrap_or(24) as f64,
    }
}
