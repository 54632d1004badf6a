//! Aggregates whose results do not depend on the order of the rows, or on how they were split.
//!
//! Each keeps exact sums, and rounds once, when it is finished. So every plan gives the same bits,
//! and a sliding window can take rows out again without drift.

mod accumulate;
mod bits;
mod collectors;
mod counts;
mod distinct;
mod exact;
mod extremes;
mod floats;
mod integers;
mod intervals;
mod items;
mod lists;
mod moments;
mod numerics;
mod ordered;
mod percentile;
mod picks;
mod reduction;
mod texts;
mod weighted;

use std::sync::{Arc, LazyLock};

use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, ReversedUDAF, Signature,
    Volatility,
};

use self::accumulate::{Groups, Single, Total};
use self::bits::Tally;
pub use self::collectors::{Collector, Fold};
use self::distinct::Distinct;
pub use self::exact::small_ratio;
use self::extremes::Extreme;
use self::floats::FloatSum;
use self::integers::IntegerSum;
use self::intervals::IntervalSum;
pub use self::items::DISTINCT_ITEMS;
pub use self::lists::ARRAY_AGG;
use self::moments::{Moments, Statistic};
use self::numerics::NumericSum;
pub use self::numerics::{SPREAD, ZERO_LIKE};
pub use self::ordered::IN_ORDER;
pub use self::percentile::{Bracket, DISCRETE, Narrower, Samples, has_ordinals};
pub use self::picks::PICK;
use self::texts::Texts;
pub use self::weighted::{Copies, checked, keeping_states, weighted};
use crate::functions::time::INTERVAL;
use crate::functions::{
    PROVISIONAL_NUMERIC, is_fraction, is_number, is_plain_numeric, numeric_type, plain_numeric,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    Sum,
    /// A sum of integers as a `numeric`.
    SumBigint,
    /// A sum of floats as a `real`.
    SumReal,
    /// The sum of the squares of plain `numeric`s.
    Squares,
    Average,
    Least,
    Greatest,
    Of(Statistic),
    Xor,
    CountPairs,
    CountTexts,
    Percentile(percentile::Wanted),
}

/// Each function's names. The first is the one that plans carry.
const DEFINITIONS: &[(&[&str], Kind)] = &[
    (&["sum"], Kind::Sum),
    (&["sum_bigint"], Kind::SumBigint),
    (&["min_float"], Kind::Least),
    (&["max_float"], Kind::Greatest),
    (&["sum_real"], Kind::SumReal),
    (&["count_texts"], Kind::CountTexts),
    (&["__squares"], Kind::Squares),
    (&["bit_xor"], Kind::Xor),
    (&["regr_count"], Kind::CountPairs),
    (&["avg", "mean"], Kind::Average),
    (&["var", "var_samp", "var_sample"], Kind::Of(Statistic::SampleVariance)),
    (&["var_pop", "var_population"], Kind::Of(Statistic::Variance)),
    (&["stddev", "stddev_samp"], Kind::Of(Statistic::SampleDeviation)),
    (&["stddev_pop"], Kind::Of(Statistic::Deviation)),
    (&["avg_numeric"], Kind::Average),
    (&["var_numeric"], Kind::Of(Statistic::SampleVariance)),
    (&["var_pop_numeric"], Kind::Of(Statistic::Variance)),
    (&["stddev_numeric"], Kind::Of(Statistic::SampleDeviation)),
    (&["stddev_pop_numeric"], Kind::Of(Statistic::Deviation)),
    (&["covar_samp", "covar"], Kind::Of(Statistic::SampleCovariance)),
    (&["covar_pop"], Kind::Of(Statistic::Covariance)),
    (&["corr"], Kind::Of(Statistic::Correlation)),
    (&["regr_slope"], Kind::Of(Statistic::Slope)),
    (&["regr_intercept"], Kind::Of(Statistic::Intercept)),
    (&["regr_r2"], Kind::Of(Statistic::Determination)),
    (&["regr_avgx"], Kind::Of(Statistic::MeanOfX)),
    (&["regr_avgy"], Kind::Of(Statistic::MeanOfY)),
    (&["regr_sxx"], Kind::Of(Statistic::SquaresOfX)),
    (&["regr_syy"], Kind::Of(Statistic::SquaresOfY)),
    (&["regr_sxy"], Kind::Of(Statistic::Products)),
];

pub static SUM: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| define(DEFINITIONS[0]));
pub static SUM_BIGINT: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| define(DEFINITIONS[1]));
pub static MIN_FLOAT: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| define(DEFINITIONS[2]));
pub static MAX_FLOAT: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| define(DEFINITIONS[3]));
pub static SUM_REAL: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| define(DEFINITIONS[4]));
pub static COUNT_TEXTS: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| define(DEFINITIONS[5]));
pub static SQUARES: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| define(DEFINITIONS[6]));

/// Ends the name of an aggregate whose result is a plain `numeric`. The planner knows it by the name
/// without, which has the provisional type.
const OF_NUMERICS: &str = "_numeric";

/// What typing puts in the place of this aggregate, if its argument is an exact number.
pub fn of_exact_numbers(name: &str) -> Option<Arc<AggregateUDF>> {
    let is_meant = |own: &&(&[&str], Kind)| own.0[0].strip_suffix(OF_NUMERICS) == Some(name);
    DEFINITIONS.iter().find(is_meant).copied().map(define)
}

/// The variance or the deviation of exact numbers that has this name.
pub fn spread_named(name: &str) -> Option<Statistic> {
    match DEFINITIONS.iter().find(|(names, _)| names[0] == name)? {
        (_, Kind::Of(statistic)) if name.ends_with(OF_NUMERICS) => Some(*statistic),
        _ => None,
    }
}

pub fn all() -> impl Iterator<Item = Arc<AggregateUDF>> {
    DEFINITIONS.iter().copied().map(define).chain(percentile::all()).chain([
        ARRAY_AGG.clone(),
        DISTINCT_ITEMS.clone(),
        IN_ORDER.clone(),
        PICK.clone(),
    ])
}

/// Whether this is one of the aggregates that give the same bits in whatever order the rows come.
pub fn is_exact_aggregate(name: &str) -> bool {
    DEFINITIONS.iter().any(|(names, _)| names[0] == name)
}

/// Whether the states of this aggregate are as small for any number of rows as for a few.
pub fn has_few_states(name: &str) -> bool {
    ["count", "min", "max", "bool_and", "bool_or", "bit_and", "bit_or"].contains(&name)
        || is_exact_aggregate(name) && name != COUNT_TEXTS.name()
}

/// Whether an `ORDER BY` among a call's arguments can change its result.
pub fn heeds_order(name: &str) -> bool {
    let stock =
        ["approx_distinct", "bit_and", "bit_or", "bool_and", "bool_or", "count", "max", "min"];
    !(stock.contains(&name) || name == "median" || is_exact_aggregate(name))
}

fn define((names, kind): (&'static [&'static str], Kind)) -> Arc<AggregateUDF> {
    let aliases = names[1..].iter().map(ToString::to_string).collect();
    let signature = Signature::user_defined(Volatility::Immutable);
    Arc::new(AggregateUDF::new_from_impl(Exactly { name: names[0], aliases, kind, signature }))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Exactly {
    name: &'static str,
    aliases: Vec<String>,
    kind: Kind,
    signature: Signature,
}

/// Whether it is a `numeric` of more than 128 bits.
fn is_long(data_type: &DataType) -> bool {
    is_plain_numeric(data_type) || matches!(data_type, DataType::Decimal256(..))
}

/// Evaluates `$body` with `$total` as the [`Total`] for this aggregate of this type.
macro_rules! with_total {
    ($kind:expr, $input:expr, $total:ident => $body:expr) => {
        match ($kind, $input) {
            (Kind::Of(_) | Kind::Squares, long) if is_long(long) => {
                type $total = NumericSum<true>;
                $body
            }
            (Kind::Of(_), _) => {
                type $total = Moments;
                $body
            }
            (Kind::Least, _) => {
                type $total = Extreme<false>;
                $body
            }
            (Kind::Greatest, _) => {
                type $total = Extreme<true>;
                $body
            }
            (Kind::Xor | Kind::CountPairs, _) => {
                type $total = Tally;
                $body
            }
            (Kind::CountTexts, _) => {
                type $total = Texts;
                $body
            }
            (_, long) if is_long(long) => {
                type $total = NumericSum<false>;
                $body
            }
            (_, DataType::Decimal128(digits, _)) if *digits > integers::SAFE_DIGITS => {
                type $total = IntegerSum<1>;
                $body
            }
            (_, DataType::Interval(_)) => {
                type $total = IntervalSum;
                $body
            }
            (_, DataType::Float64) => {
                type $total = FloatSum;
                $body
            }
            _ => {
                type $total = IntegerSum<0>;
                $body
            }
        }
    };
}

impl Exactly {
    fn single(&self, args: &AccumulatorArgs) -> Box<dyn Accumulator> {
        let (input, output) = (args.expr_fields[0].data_type(), args.return_type());
        let plain: Box<dyn Accumulator> = with_total!(self.kind, input, T => Box::new(Single(Groups::<T>::new(self.kind, input, output))));
        let inputs = args.expr_fields.iter().map(|field| field.data_type().clone());
        if args.is_distinct { Box::new(Distinct::new(plain, inputs.collect())) } else { plain }
    }
}

impl AggregateUDFImpl for Exactly {
    fn name(&self) -> &str {
        self.name
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        use DataType::*;
        // Typing lets only a quoted constant become a number.
        let is_number = |data_type: &DataType| {
            is_number(data_type) || data_type.is_null() || data_type.is_string()
        };
        Ok(match (self.kind, types) {
            (_, [Dictionary(_, values)]) => return self.coerce_types(std::slice::from_ref(values)),
            (Kind::Of(statistic), [exact])
                if statistic.arguments() == 1 && (exact.is_integer() || is_fraction(exact)) =>
            {
                vec![if exact.is_signed_integer() { Int64 } else { numeric_type(exact) }]
            }
            (Kind::Of(statistic), _)
                if types.len() == statistic.arguments() && types.iter().all(is_number) =>
            {
                vec![Float64; types.len()]
            }
            (Kind::Least | Kind::Greatest, [float]) if float.is_floating() => types.to_vec(),
            (Kind::SumReal, [float]) if float.is_floating() => vec![Float64],
            (Kind::CountPairs, [_, _]) if types.iter().all(is_number) => vec![Float64; 2],
            (Kind::Squares, [plain]) if is_plain_numeric(plain) => types.to_vec(),
            (Kind::Xor, [Null]) => vec![Int64],
            (Kind::Xor, [whole]) if whole.is_integer() => types.to_vec(),
            (Kind::CountTexts, [text]) if text.is_string() || text.is_binary() => types.to_vec(),
            _ if !matches!(self.kind, Kind::Sum | Kind::SumBigint | Kind::Average) => {
                return plan_err!("no function matches the arguments of {}", self.name);
            }
            (_, [Interval(_) | Duration(_)]) => vec![INTERVAL],
            (_, [UInt64]) => vec![Decimal128(20, 0)],
            (
                _,
                [Decimal32(digits, scale) | Decimal64(digits, scale) | Decimal128(digits, scale)],
            ) => {
                vec![Decimal128(*digits, *scale)]
            }
            (_, [whole]) if whole.is_integer() || whole.is_null() => vec![Int64],
            (_, [float]) if float.is_floating() => vec![Float64],
            (_, [long]) if is_long(long) => types.to_vec(),
            _ => return plan_err!("no function matches the arguments of {}", self.name),
        })
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(match (self.kind, &types[0]) {
            (Kind::Average | Kind::Of(_), exact) if exact.is_integer() || is_fraction(exact) => {
                if self.name.ends_with(OF_NUMERICS) {
                    plain_numeric()
                } else {
                    PROVISIONAL_NUMERIC
                }
            }
            (Kind::CountPairs, _) => DataType::UInt64,
            (Kind::CountTexts, _) => DataType::Int64,
            (Kind::SumReal, _) => DataType::Float32,
            (_, plain) if is_plain_numeric(plain) => plain_numeric(),
            (_, DataType::Decimal256(_, scale)) => DataType::Decimal256(76, *scale),
            (_, DataType::Decimal128(_, scale)) => DataType::Decimal128(38, *scale),
            (Kind::Least | Kind::Greatest | Kind::Xor, own) => own.clone(),
            (_, DataType::Interval(_)) => INTERVAL,
            (Kind::Sum, DataType::Int64) => DataType::Int64,
            (Kind::SumBigint, DataType::Int64) => DataType::Decimal128(38, 0),
            _ => DataType::Float64,
        })
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let input = args.input_fields[0].data_type();
        let list = |field: &FieldRef| DataType::new_list(field.data_type().clone(), true);
        let types = match args.is_distinct {
            true => args.input_fields.iter().map(list).collect(),
            false => with_total!(self.kind, input, T => T::state_types(self.kind)),
        };
        let field = |(at, data_type): (usize, _)| {
            Field::new(format_state_name(args.name, &at.to_string()), data_type, true)
        };
        Ok(types.into_iter().enumerate().map(field).map(Arc::new).collect())
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.single(&args))
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        !args.is_distinct
    }

    fn create_groups_accumulator(
        &self,
        args: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        let (input, output) = (args.expr_fields[0].data_type(), args.return_type());
        Ok(with_total!(self.kind, input, T => Box::new(Groups::<T>::new(self.kind, input, output))))
    }

    fn default_value(&self, output: &DataType) -> Result<ScalarValue> {
        match self.kind {
            Kind::CountPairs | Kind::CountTexts => ScalarValue::new_zero(output),
            _ => ScalarValue::try_from(output),
        }
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }
}
