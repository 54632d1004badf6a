//! Names what a statement asks for that Pivotwell lacks, and what to do instead.

use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use pivotwell_protocol::Error;

/// Words between a verb and the kind of its object.
const MODIFIERS: [&str; 9] =
    ["OR", "REPLACE", "TEMP", "TEMPORARY", "GLOBAL", "LOCAL", "UNIQUE", "SECURE", "RECURSIVE"];

/// Verbs or kinds of object, which no statement here has.
const INSTEAD: [(&[&str], &str); 13] = [
    (&["SEQUENCE"], "Number rows with row_number(), or give a key DEFAULT gen_random_uuid()."),
    (&["FUNCTION", "MACRO", "AGGREGATE"], "Put the expression in a view, or in the query."),
    (&["PROCEDURE", "CALL", "DO"], "Send the statements one by one, between BEGIN and COMMIT."),
    (&["TRIGGER", "RULE"], "Make the other change in the same transaction."),
    (&["TYPE", "DOMAIN"], "Use a built-in type, with a CHECK on the column."),
    (&["DATABASE", "USE"], "There is one database. Use CREATE SCHEMA and SET search_path."),
    (&["EXTENSION", "INSTALL", "LOAD"], "All functions are built in. \\df lists them."),
    (&["LISTEN", "NOTIFY"], "Poll a table."),
    (&["LOCK"], "No statement needs a lock. A transaction that conflicts fails with 40001."),
    (&["FOREIGN", "SERVER", "STAGE"], "Read files with CREATE EXTERNAL TABLE."),
    (&["SUMMARIZE"], "DESCRIBE shows the columns. Ask for min, max and count of each."),
    (&["REINDEX", "OPTIMIZE"], "VACUUM rewrites a table's files."),
    (
        &["PIVOT", "UNPIVOT"],
        "Write SELECT * FROM t PIVOT (sum(x) FOR k IN ('a', 'b')), or UNPIVOT.",
    ),
];

/// The verb, and the kind of its object if it has one.
fn words(tokens: &[Token]) -> Vec<String> {
    let mut words = tokens.iter().map(|it| it.to_string().to_uppercase());
    let verb = words.next().unwrap_or_default();
    let has_object = matches!(&*verb, "ALTER" | "CREATE" | "DROP");
    let object = words.find(|it| !MODIFIERS.contains(&&**it)).filter(|_| has_object);
    [verb].into_iter().chain(object).collect()
}

/// Set if its first words are enough to refuse it. Its syntax then does not matter.
pub(super) fn known(tokens: &[Token]) -> Option<Error> {
    let words = words(tokens);
    let (_, hint) =
        INSTEAD.iter().find(|it| words.last().is_some_and(|own| it.0.contains(&&**own)))?;
    Some(Error::unsupported(words.join(" ")).with_hint(*hint))
}

/// For a statement that has been parsed, and is none of ours.
pub(super) fn other(tokens: &[Token]) -> Error {
    match &*words(tokens).iter().join(" ") {
        "EXPLAIN" => Error::unsupported("EXPLAIN of anything but a query").with_hint(
            "Explain the query inside it. Once a write has run, the console shows its plan.",
        ),
        "CREATE MATERIALIZED" => Error::unsupported("this form of CREATE MATERIALIZED VIEW")
            .with_hint("It cannot be temporary, or replace another. Drop that first."),
        "DECLARE" => Error::unsupported("this form of DECLARE")
            .with_hint("Write DECLARE name CURSOR [WITH HOLD] FOR query. There are no variables."),
        what => Error::unsupported(what).with_hint("docs/sql.md lists the statements."),
    }
}
