//! `FOR SYSTEM_TIME AS OF`, in the syntax tree.
//!
//! Each time is computed before names are [resolved](super::resolve), and written back as a number.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Query, TableFactor, TableVersion, Value, VisitorMut};
use pivotwell_protocol::{Error, Result};
use pivotwell_visit::VisitMut;

/// The times as they are written, in the order in which [`set_times`] takes them.
pub fn written_times(query: &mut Query) -> Result<Vec<Expr>> {
    let mut times = Vec::new();
    for_each_version(query, &mut |version| match version {
        Some(TableVersion::ForSystemTimeAsOf(time)) => {
            times.push(time.clone());
            Ok(())
        }
        _ => Err(Error::internal("a table has a version that the parser refuses")),
    })?;
    Ok(times)
}

/// In microseconds since 1970. `None` has the table read as it is now.
pub fn set_times(query: &mut Query, times: Vec<Option<i64>>) -> Result<()> {
    let mut times = times.into_iter();
    for_each_version(query, &mut |version| {
        let number = |micros: i64| Expr::value(Value::Number(micros.to_string(), false));
        *version = times.next().flatten().map(number).map(TableVersion::VersionAsOf);
        Ok(())
    })
}

/// What [`set_times`] has written.
pub(super) fn time_of(version: &TableVersion) -> Option<i64> {
    if let TableVersion::VersionAsOf(micros) = version {
        micros.to_string().parse().ok()
    } else {
        None
    }
}

/// For a name that has no past, or a place where none can be read.
pub fn no_past_of(what: &str) -> Error {
    Error::unsupported(format!("FOR SYSTEM_TIME {what}"))
        .with_hint("It follows the name of a stored table that a query reads.")
}

type Visit<'a> = dyn FnMut(&mut Option<TableVersion>) -> Result<()> + 'a;

fn for_each_version(query: &mut Query, visit: &mut Visit) -> Result<()> {
    struct Versions<'a, 'b>(&'a mut Visit<'b>);

    impl VisitorMut for Versions<'_, '_> {
        type Break = Error;

        fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
            let visited = match table {
                TableFactor::Table { version: Some(_), args: Some(_), .. } => {
                    Err(no_past_of("of a function"))
                }
                TableFactor::Table { version: version @ Some(_), .. } => self.0(version),
                _ => Ok(()),
            };
            visited.map_or_else(ControlFlow::Break, ControlFlow::Continue)
        }
    }

    query.visit(&mut Versions(visit)).break_value().map_or(Ok(()), Err)
}
