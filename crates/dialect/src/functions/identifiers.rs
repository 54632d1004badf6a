//! `parse_ident`, which splits a dotted name into its parts.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, ListBuilder, StringViewBuilder};
use datafusion::common::Result;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::arguments::{TEXT, taking};
use super::conversion::cast;
use super::text::{invalid, text_list};
use super::{Function, define};
use crate::names::folded;

pub static PARSE_IDENT: Function = LazyLock::new(|| {
    define(
        "parse_ident",
        |types| taking(types, &[TEXT], 1),
        |_| Ok(text_list()),
        |args, to| {
            let mut lists = ListBuilder::new(StringViewBuilder::new());
            for name in args[0].as_string_view() {
                lists.append_option(name.map(parts).transpose()?);
            }
            cast(&(Arc::new(lists.finish()) as ArrayRef), to)
        },
    )
});

fn parts(name: &str) -> Result<Vec<Option<String>>> {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(name);
    let parts = parser.and_then(|mut it| it.parse_multipart_identifier());
    let parts =
        parts.map_err(|_| invalid(format!("string is not a valid identifier: \"{name}\"")))?;
    Ok(parts.iter().map(|it| Some(folded(it))).collect())
}
