//! `PREPARE` and `EXECUTE`. A prepared query holds no plan: its arguments are computed, each once,
//! and it is planned with their values as its parameters.

use arrow::datatypes::{DataType, TimeUnit};
use pivotwell_dialect::BaseType;
use pivotwell_protocol::{Error, Result, SqlState};

use crate::session::arrow_parameters::parameters_in;
use crate::session::context::Context;
use crate::session::statement::Place;
use crate::session::statement::prepared::Prepared;
use crate::session::{Parameter, Statement, parameters};

/// A NULL for each parameter.
pub async fn parameter_types(context: &Context<'_>, prepared: &Prepared) -> Result<Vec<Parameter>> {
    let mut declared = Vec::new();
    if !prepared.declared.is_empty() {
        let nulls = prepared.declared.iter().map(|name| format!("CAST(NULL AS {name})"));
        let (_, columns) =
            context.describe_bound(&row_of(context, nulls).await?, Vec::new()).await?;
        declared.extend(columns.fields().iter().zip(&prepared.declared).map(|(field, name)| {
            let text_type = parameters::text_type(name);
            Parameter { text_type, ..Parameter::null(Some(field.data_type().clone())) }
        }));
    }
    declared.resize(declared.len().max(prepared.query.parameter_count()), Parameter::null(None));
    Ok(context.describe_bound(&prepared.query, declared).await?.0)
}

/// The values of the `arguments`, in the types of their parameters. They may use `bound` ones.
pub async fn compute_arguments(
    context: &Context<'_>,
    prepared: &Prepared,
    arguments: &[String],
    bound: Vec<Parameter>,
) -> Result<Vec<Parameter>> {
    if arguments.is_empty() {
        return Ok(Vec::new());
    }
    let assigned = arguments.iter().zip(&prepared.parameters).map(|(argument, parameter)| {
        match parameter.data_type.as_ref().and_then(parameters::sql_type) {
            // Its digits are kept: they count only if it meets nanoseconds.
            Some(_)
                if matches!(
                    parameter.data_type,
                    Some(DataType::Timestamp(TimeUnit::Nanosecond, _))
                ) =>
            {
                format!("CAST(({argument}) AS TEXT)")
            }
            // A cast to `text` would take the spaces off a `char(n)`.
            Some(name) if name == "TEXT" && parameter.text_type == Some(BaseType::Char) => {
                format!("CAST(({argument}) AS bpchar)")
            }
            Some(name) => format!("CAST(({argument}) AS {name})"),
            None => format!("({argument})"),
        }
    });
    let query = row_of(context, assigned).await?;
    let mut answer = context.query(&query, &query.text, bound).await.map_err(Error::unlocated)?;
    let (row, more) = (answer.next(1).await?, answer.next(1).await?);
    answer.close().await;
    let row = row.filter(|_| more.is_none()).ok_or_else(|| no_argument("a set of rows"))?;
    let mut values = parameters_in(&[row])?.concat();
    for (value, parameter) in values.iter_mut().zip(&prepared.parameters) {
        value.data_type.clone_from(&parameter.data_type);
        value.text_type = parameter.text_type;
    }
    Ok(values)
}

/// A query for these values.
async fn row_of(context: &Context<'_>, values: impl Iterator<Item = String>) -> Result<Statement> {
    let sql = format!("SELECT {}", values.collect::<Vec<_>>().join(", "));
    let query = context.parse(&sql).await.map_err(Error::unlocated)?.pop();
    let query = query.filter(|query| query.place() == Some(Place::Coordinator));
    query.map(Statement::unlocated).ok_or_else(|| no_argument("what reads a table"))
}

fn no_argument(what: &str) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, format!("{what} cannot be an argument of EXECUTE"))
}
