//! Calls of functions, with the clauses that only aggregates and window functions take.

use datafusion::sql::sqlparser::ast::{
    DuplicateTreatment, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArgumentList, FunctionArguments, WindowFrame, WindowFrameUnits, WindowSpec, WindowType,
};
use pivotwell_protocol::{Error, Result, SqlState};

use super::query::sort_keys;
use super::{refuse, unsupported};
use crate::names::folded;
use crate::session::{is_aggregate, is_scalar, is_window_function};

/// The functions that take `IGNORE NULLS` and `RESPECT NULLS`.
const SKIP_NULLS: [&str; 6] =
    ["array_agg", "first_value", "lag", "last_value", "lead", "nth_value"];

pub fn call(call: &Function) -> Result<()> {
    let Function {
        name,
        uses_odbc_syntax: _,
        parameters,
        args,
        filter,
        null_treatment,
        over,
        within_group,
    } = call;
    let name = name.0.last().and_then(|part| part.as_ident()).map(folded).unwrap_or_default();
    if crate::functions::is_internal(&name) {
        let message = format!("function {name} does not exist");
        return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
    }
    let Clauses { distinct, ordered, treats_nulls, star } = clauses(&name, args)?;
    sort_keys(within_group)?;
    match over {
        Some(WindowType::WindowSpec(spec)) => window(spec)?,
        Some(WindowType::NamedWindow(_)) | None => {}
    }
    let is_ordered_set = !within_group.is_empty();
    refuse([
        (*parameters != FunctionArguments::None, "a second list of arguments"),
        (distinct && star, "DISTINCT *"),
        (
            distinct && is_ordered_set && !matches!(&*name, "listagg" | "array_agg"),
            "DISTINCT with WITHIN GROUP",
        ),
        (ordered && is_ordered_set, "ORDER BY with WITHIN GROUP"),
        (ordered && name.contains("percentile"), "ORDER BY among a percentile's arguments"),
    ])?;
    if (treats_nulls || null_treatment.is_some()) && !SKIP_NULLS.contains(&&*name) {
        return unsupported(format!("IGNORE NULLS or RESPECT NULLS for {name}"));
    }
    let for_aggregates = [
        (distinct, "DISTINCT"),
        (ordered, "ORDER BY"),
        (filter.is_some(), "FILTER"),
        (is_ordered_set, "WITHIN GROUP"),
    ];
    let clause = for_aggregates.into_iter().find(|(used, _)| *used).map(|(_, clause)| clause);
    let Some(written) = clause.or(over.as_ref().map(|_| "OVER")) else { return Ok(()) };
    let is_fit = match over.is_some() && is_window_function(&name) {
        true => clause.is_none(),
        false => is_aggregate(&name),
    };
    if is_fit {
        return Ok(());
    }
    Err(match is_scalar(&name) || is_window_function(&name) {
        true => Error::new(
            SqlState::WRONG_OBJECT_TYPE,
            format!("{written} specified, but {name} is not an aggregate function"),
        ),
        false => Error::new(
            SqlState::UNDEFINED_FUNCTION,
            format!("aggregate or window function {name} does not exist"),
        ),
    })
}

/// What stands between a call's brackets, besides values.
#[derive(Default)]
struct Clauses {
    distinct: bool,
    ordered: bool,
    treats_nulls: bool,
    star: bool,
}

fn clauses(function: &str, args: &FunctionArguments) -> Result<Clauses> {
    use FunctionArgumentClause as Clause;
    let mut found = Clauses::default();
    let FunctionArgumentList { duplicate_treatment, args, clauses } = match args {
        FunctionArguments::List(list) => list,
        FunctionArguments::None => return Ok(found),
        FunctionArguments::Subquery(_) => {
            return refuse([(function != "array", "a bare subquery as an argument")])
                .map(|()| found);
        }
    };
    found.distinct = match duplicate_treatment {
        Some(DuplicateTreatment::Distinct) => true,
        Some(DuplicateTreatment::All) | None => false,
    };
    for arg in args {
        let (FunctionArg::Named { name: _, arg, operator: _ }
        | FunctionArg::ExprNamed { name: _, arg, operator: _ }
        | FunctionArg::Unnamed(arg)) = arg;
        match arg {
            FunctionArgExpr::Expr(_) => {}
            FunctionArgExpr::Wildcard | FunctionArgExpr::QualifiedWildcard(_) => found.star = true,
            FunctionArgExpr::WildcardWithOptions(_) => unsupported("an option of * in a call")?,
        }
    }
    for clause in clauses {
        match clause {
            Clause::IgnoreOrRespectNulls(_) => found.treats_nulls = true,
            Clause::OrderBy(keys) => found.ordered = sort_keys(keys).map(|()| true)?,
            Clause::Limit(_)
            | Clause::OnOverflow(_)
            | Clause::Having(_)
            | Clause::Separator(_)
            | Clause::JsonNullClause(_)
            | Clause::JsonReturningClause(_) => unsupported(format!("{clause} in a call"))?,
        }
    }
    Ok(found)
}

/// The arguments of a function in `FROM`.
pub fn positional(args: &[FunctionArg]) -> Result<()> {
    let is_value =
        |arg: &FunctionArg| matches!(arg, FunctionArg::Unnamed(FunctionArgExpr::Expr(_)));
    refuse([(!args.iter().all(is_value), "a named argument or * for a function in FROM")])
}

pub fn window(window: &WindowSpec) -> Result<()> {
    let WindowSpec { window_name: _, partition_by: _, order_by, window_frame } = window;
    let (None
    | Some(WindowFrame {
        units: WindowFrameUnits::Rows | WindowFrameUnits::Range | WindowFrameUnits::Groups,
        start_bound: _,
        end_bound: _,
    })) = window_frame;
    sort_keys(order_by)
}
