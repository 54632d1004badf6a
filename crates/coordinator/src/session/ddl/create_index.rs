//! `CREATE INDEX`, which pandas and dbt send.
//!
//! Every file has the least and greatest value of each column already, and scans skip by those. So
//! an index builds nothing. It is recorded, so that tools find it again. A unique one becomes a key.

use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use pivotwell_catalog::{DirectoryChange, Need, QualifiedName, WrittenName};
use pivotwell_dialect::quote_identifier;
use pivotwell_protocol::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Context, Notice, ObjectKind, Words};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateIndex {
    name: Option<String>,
    table: WrittenName,
    columns: Vec<String>,
    /// Those of `INCLUDE`, which must only exist.
    included: Vec<String>,
    is_unique: bool,
    if_not_exists: bool,
}

pub fn parse(words: &mut Words) -> Result<Option<CreateIndex>> {
    let is_unique = words.take("CREATE UNIQUE INDEX");
    if !is_unique && !words.take("CREATE INDEX") {
        return Ok(None);
    }
    words.form = "CREATE [UNIQUE] INDEX [[IF NOT EXISTS] name] ON table (column [, …]).";
    words.take("CONCURRENTLY");
    let if_not_exists = words.take("IF NOT EXISTS");
    let name = if words.peek("ON") { None } else { Some(words.name()?) };
    words.expect("ON")?;
    words.take("ONLY");
    let table = words.relation()?;
    if words.take("USING") {
        words.name()?;
    }
    let columns = words.bracketed(|words| {
        let column = words.name();
        // A collation or a class of operators could make other values equal.
        if !is_unique && words.take("COLLATE") {
            words.dotted()?;
        }
        if !is_unique && !["ASC", "DESC", "NULLS"].into_iter().any(|it| words.peek(it)) {
            let _ = words.dotted();
        }
        let _ = words.take("ASC") || words.take("DESC");
        let _ = words.take("NULLS FIRST") || words.take("NULLS LAST");
        column
    });
    let included = if words.take("INCLUDE") { words.bracketed(Words::name)? } else { Vec::new() };
    let _ = words.take("NULLS DISTINCT") || !is_unique && words.take("NULLS NOT DISTINCT");
    if words.take("WITH") {
        words.bracketed(storage_parameter)?;
    }
    let columns = columns.ok().filter(|it| !it.is_empty() && words.is_at_end());
    let columns = columns
        .ok_or_else(|| Error::unsupported("this form of CREATE INDEX").with_hint(words.form))?;
    let create = CreateIndex { name, table, columns, included, is_unique, if_not_exists };
    Ok(Some(create))
}

/// Such as `fillfactor = 70`. Nothing is built, so none has an effect.
fn storage_parameter(words: &mut Words) -> Result<()> {
    words.name()?;
    if words.skip(&Token::Eq) {
        words.name().or_else(|_| words.number()).or_else(|_| words.text())?;
    }
    Ok(())
}

impl CreateIndex {
    pub(super) fn run(self, context: &Context) -> Result<Notice> {
        let (Self { name, table, columns, included, is_unique, if_not_exists }, directory) =
            (self, context.directory());
        let relation = directory.find(&context.who, &table)?;
        directory.authorize(&context.who, relation, Need::Ownership)?;
        ObjectKind::check_table_or_materialized(relation)?;
        let table = directory.name_of(relation);
        let is_free =
            |name: &String| directory.relation(&QualifiedName::new(&table.schema, name)).is_err();
        let stem = format!("{}_{}_idx", table.name, columns.join("_"));
        let mut numbered = [stem.clone()].into_iter().chain((1..).map(|it| format!("{stem}{it}")));
        let name = name.or_else(|| numbered.find(is_free)).unwrap_or_default();
        columns
            .iter()
            .chain(&included)
            .try_for_each(|it| context.check_column(&table, it).map(drop))?;
        let is_wanted = !if_not_exists || is_free(&name);
        if is_wanted && is_unique {
            let (name, columns) =
                (quote_identifier(&name), columns.iter().map(|it| quote_identifier(it)).join(", "));
            return context
                .then_alter(&table, &format!("ADD CONSTRAINT {name} UNIQUE ({columns})"))
                .map(|()| None);
        }
        context.change(is_wanted.then_some(DirectoryChange::CreateIndex {
            name,
            table,
            columns,
            is_unique,
        }))
    }
}
