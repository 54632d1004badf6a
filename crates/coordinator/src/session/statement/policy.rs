//! `CREATE`, `ALTER` and `DROP POLICY`, and `ALTER TABLE … ROW LEVEL SECURITY`.

use std::collections::BTreeSet;

use datafusion::sql::sqlparser::tokenizer::{Span, Token};
use pivotwell_catalog::{PolicyChange, PolicyParts, Privilege, WrittenName};
use pivotwell_dialect::folded;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::session::ddl::{Role, Words};
use crate::session::script::Piece;

const FORM: &str = "CREATE POLICY name ON table [AS {PERMISSIVE | RESTRICTIVE}] \
    [FOR {ALL | SELECT | INSERT | UPDATE | DELETE}] [TO role, …] [USING (condition)] \
    [WITH CHECK (condition)], ALTER POLICY name ON table {RENAME TO name | …}, or \
    DROP POLICY [IF EXISTS] name ON table.";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PolicyStatement {
    pub table: WrittenName,
    /// It is no error that the table is missing.
    pub if_exists: bool,
    /// It lacks the parts that follow.
    pub change: PolicyChange,
    pub roles: Option<Vec<Role>>,
    pub using: Option<WrittenCondition>,
    pub check: Option<WrittenCondition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WrittenCondition {
    pub sql: String,
    pub words: BTreeSet<String>,
}

/// `None` if the statement is none of these.
pub(super) fn parse(piece: &Piece) -> Result<Option<PolicyStatement>> {
    let mut words = Words::new(&piece.tokens);
    let verb =
        ["CREATE", "ALTER", "DROP"].into_iter().find(|it| words.take(&format!("{it} POLICY")));
    let Some(verb) = verb else { return Ok(switch(words)) };
    words.form = FORM;
    let (if_exists, name) = (verb == "DROP" && words.take("IF EXISTS"), words.name()?);
    words.expect("ON")?;
    let (table, mut parts) = (words.relation()?, PolicyParts::default());
    let (change, has_parts) = match verb {
        "CREATE" => {
            let is_permissive = words.take("AS PERMISSIVE") || !words.take("AS RESTRICTIVE");
            let commands =
                [Privilege::Select, Privilege::Insert, Privilege::Update, Privilege::Delete];
            let command = commands.into_iter().find(|it| words.take(&format!("FOR {it}")));
            let _ = command.is_none() && words.take("FOR ALL");
            (PolicyChange::Create { name, command, is_permissive, parts }, true)
        }
        "ALTER" => {
            parts.name = words.take("RENAME TO").then(|| words.name()).transpose()?;
            let has_parts = parts.name.is_none();
            (PolicyChange::Alter { name, parts }, has_parts)
        }
        _ => {
            let _ = words.take("CASCADE") || words.take("RESTRICT");
            (PolicyChange::Drop { name, if_exists }, false)
        }
    };
    let roles = (has_parts && words.take("TO")).then(|| words.list(Words::role)).transpose()?;
    let mut after = |keywords| {
        (has_parts && words.take(keywords)).then(|| condition(&mut words, piece)).transpose()
    };
    let (using, check) = (after("USING")?, after("WITH CHECK")?);
    words.end().map(|()| Some(PolicyStatement { table, if_exists, change, roles, using, check }))
}

fn switch(mut words: Words) -> Option<PolicyStatement> {
    words.take("ALTER TABLE").then_some(())?;
    let (if_exists, _, table) =
        (words.take("IF EXISTS"), words.take("ONLY"), words.relation().ok()?);
    let (_, change) = [
        ("ENABLE", PolicyChange::Enable(true)),
        ("DISABLE", PolicyChange::Enable(false)),
        ("FORCE", PolicyChange::Force(true)),
        ("NO FORCE", PolicyChange::Force(false)),
    ]
    .into_iter()
    .find(|(verb, _)| words.take(&format!("{verb} ROW LEVEL SECURITY")))?;
    let (roles, using, check) = Default::default();
    words.is_at_end().then_some(PolicyStatement { table, if_exists, change, roles, using, check })
}

fn condition(words: &mut Words, piece: &Piece) -> Result<WrittenCondition> {
    let (inside, after) = words.inside_brackets()?;
    if inside.iter().any(|it| matches!(it, Token::Placeholder(name) if name.starts_with('$'))) {
        return Err(Error::new(SqlState::UNDEFINED_PARAMETER, "a policy can have no parameter"));
    }
    let end = piece.tokens.len() - after;
    let sql = piece.part(end - inside.len()..end).ok_or_else(|| words.error())?.text.into();
    let names = inside.iter().filter_map(|token| match token {
        Token::Word(word) => Some(folded(&word.clone().into_ident(Span::empty()))),
        _ => None,
    });
    Ok(WrittenCondition { sql, words: names.collect() })
}
