//! `TABLESAMPLE`. It travels among the filters of its table's scan, as a call that is never
//! evaluated, so its arguments are typed and folded like any others. Lowering takes it out again.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue, internal_err, not_impl_err};
use datafusion::logical_expr::planner::RelationPlannerContext;
use datafusion::logical_expr::{
    Expr, LogicalPlan, ScalarUDF, TableProviderFilterPushDown, Volatility, cast, create_udf, lit,
};
use datafusion::sql::sqlparser::ast::{self, TableFactor, TableSampleKind, TableSampleMethod};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use pivotwell_protocol::{Error, SampleMethod, SqlState, TableSample};

use crate::algebra::contains;
use crate::raise;
use crate::subquery::{is_outer, is_subquery};

/// Its arguments are whether it takes blocks, the percentage and the seed. It is volatile, so that
/// it is not folded itself.
static MARKER: LazyLock<ScalarUDF> = LazyLock::new(|| {
    let types = vec![DataType::Boolean, DataType::Float64, DataType::Float64];
    let never = Arc::new(|_: &_| internal_err!("TABLESAMPLE was evaluated as a filter"));
    create_udf("tablesample", types, DataType::Boolean, Volatility::Volatile, never)
});

/// The parser takes only a bare number for a seed. So `(percent) REPEATABLE (seed)` is handed to it
/// as `((percent, seed)) REPEATABLE (0)`.
pub fn respell_seeds(tokens: &mut Vec<TokenWithSpan>) {
    let is = |token: Option<&TokenWithSpan>, keyword| {
        token.is_some_and(|it| matches!(&it.token, Token::Word(word) if word.keyword == keyword))
    };
    let mut at = 0;
    while at < tokens.len() {
        if (is(tokens.get(at), Keyword::TABLESAMPLE) || is(tokens.get(at), Keyword::SAMPLE))
            && let Some(percent_end) = closing_bracket(tokens, at + 2)
            && is(tokens.get(percent_end + 1), Keyword::REPEATABLE)
            && let Some(seed_end) = closing_bracket(tokens, percent_end + 2)
        {
            let TokenWithSpan { token: repeatable, span } = tokens[percent_end + 1].clone();
            let located = |token| TokenWithSpan::new(token, span);
            let zero = Token::Number("0".into(), false);
            let end = [Token::RParen, repeatable, Token::LParen, zero, Token::RParen];
            tokens.splice(seed_end + 1..seed_end + 1, end.map(located));
            tokens.splice(percent_end..=percent_end + 2, [located(Token::Comma)]);
            tokens.insert(at + 2, located(Token::LParen));
        }
        at += 1;
    }
}

fn closing_bracket(tokens: &[TokenWithSpan], opening: usize) -> Option<usize> {
    /// Bounds the search, which a hostile text could have made for each of its words.
    const LONGEST_ARGUMENT: usize = 256;
    let mut depth = 0;
    let inside = tokens
        .get(opening..)
        .filter(|it| it.first().is_some_and(|it| it.token == Token::LParen))?;
    let length = inside.iter().take(LONGEST_ARGUMENT).position(|it| {
        depth += i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen);
        depth == 0
    });
    length.map(|length| opening + length)
}

/// The scan of `table`, which has no alias, under its `sample`.
pub fn plan(
    table: TableFactor,
    sample: TableSampleKind,
    context: &mut dyn RelationPlannerContext,
) -> Result<LogicalPlan> {
    let (TableSampleKind::BeforeTableAlias(sample) | TableSampleKind::AfterTableAlias(sample)) =
        sample;
    let mut number = |written| {
        let planned = context.sql_to_expr(written, &DFSchema::empty())?;
        match contains(&planned, |part| is_subquery(part) || is_outer(part)) {
            true => not_constant(),
            false => Ok(cast(planned, DataType::Float64)),
        }
    };
    let (percent, seed) = match (sample.quantity.map(|it| it.value), sample.seed) {
        (Some(ast::Expr::Tuple(pair)), Some(_)) if pair.len() == 2 => {
            (number(pair[0].clone())?, number(pair[1].clone())?)
        }
        // It is drawn here, so every attempt and every coordinator has the same.
        (Some(percent), None) => {
            (number(percent)?, lit((RandomState::new().hash_one(0) >> 11) as f64))
        }
        _ => return not_impl_err!("this form of TABLESAMPLE is not supported"),
    };
    let marker =
        MARKER.call(vec![lit(sample.name == Some(TableSampleMethod::System)), percent, seed]);
    match context.plan(table)? {
        LogicalPlan::TableScan(mut scan)
            if scan.source.supports_filters_pushdown(&[&marker])?
                == [TableProviderFilterPushDown::Exact] =>
        {
            scan.filters.push(marker);
            Ok(LogicalPlan::TableScan(scan))
        }
        _ => not_a_table(),
    }
}

pub fn not_a_table<T>() -> Result<T> {
    not_impl_err!("TABLESAMPLE can only be applied to stored and external tables")
}

/// The sample among an optimized scan's `filters`, and the others.
pub fn split_sample(filters: &[Expr]) -> Result<(Option<TableSample>, Vec<Expr>)> {
    let (mut sample, mut others) = (None, Vec::new());
    for filter in filters {
        match filter {
            Expr::ScalarFunction(call) if *call.func == *MARKER => sample = Some(read(&call.args)?),
            other => others.push(other.clone()),
        }
    }
    Ok((sample, others))
}

fn read(args: &[Expr]) -> Result<TableSample> {
    use ScalarValue::{Boolean, Float64};
    let constants: Option<Vec<_>> = args.iter().map(Expr::as_literal).collect();
    let Some([Boolean(Some(by_blocks)), Float64(percent), Float64(seed)]) = constants.as_deref()
    else {
        return not_constant();
    };
    let percent = percent.filter(|percent| (0.0..=100.0).contains(percent)).ok_or_else(|| {
        let message = "sample percentage must be between 0 and 100";
        raise(Error::new(SqlState::INVALID_TABLESAMPLE_ARGUMENT, message))
    })?;
    let seed = seed.ok_or_else(|| {
        let message = "TABLESAMPLE REPEATABLE parameter cannot be null";
        raise(Error::new(SqlState::INVALID_TABLESAMPLE_REPEAT, message))
    })?;
    let method = if *by_blocks { SampleMethod::System } else { SampleMethod::Bernoulli };
    // Adding zero makes one seed of 0 and -0.
    Ok(TableSample { method, percent, seed: (seed + 0.0).to_bits() })
}

fn not_constant<T>() -> Result<T> {
    not_impl_err!("the arguments of TABLESAMPLE must be constants")
}
