//! The statements that begin, shape and end transactions, in PostgreSQL's spellings.

use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_dialect::folded;
use pivotwell_protocol::{Error, SqlState};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Modes {
    pub isolation: Isolation,
    pub read_only: bool,
    /// It lets a transaction wait for a safe snapshot, and every snapshot is safe.
    pub deferrable: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Isolation {
    ReadUncommitted,
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

const LEVELS: [(Isolation, &str, &[K]); 4] = [
    (Isolation::ReadUncommitted, "read uncommitted", &[K::READ, K::UNCOMMITTED]),
    (Isolation::ReadCommitted, "read committed", &[K::READ, K::COMMITTED]),
    (Isolation::RepeatableRead, "repeatable read", &[K::REPEATABLE, K::READ]),
    (Isolation::Serializable, "serializable", &[K::SERIALIZABLE]),
];

impl Isolation {
    pub fn named(name: &str) -> Option<Self> {
        LEVELS.iter().find(|level| level.1 == name).map(|level| level.0)
    }

    pub fn is_repeatable(self) -> bool {
        matches!(self, Self::RepeatableRead | Self::Serializable)
    }
}

impl std::fmt::Display for Isolation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(LEVELS[*self as usize].1)
    }
}

/// A mode is the name of a variable and its value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Control {
    Begin(Vec<(String, String)>),
    SetModes(Vec<(String, String)>),
    SetDefaultModes(Vec<(String, String)>),
    End { commit: bool, chain: bool },
    Savepoint(String),
    Release(String),
    RollBackTo(String),
}

impl Control {
    /// `None` if the statement is none of these. The parser has then not moved.
    pub fn parse(parser: &mut Parser) -> Result<Option<Self>, ParserError> {
        let name = |parser: &mut Parser| parser.parse_identifier().map(|name| folded(&name));
        let mut begins = |words: &[K]| parser.parse_keywords(words);
        Ok(Some(if begins(&[K::START, K::TRANSACTION]) {
            Self::Begin(modes(parser)?)
        } else if begins(&[K::BEGIN]) {
            let _ = parser.parse_one_of_keywords(&[K::WORK, K::TRANSACTION]);
            Self::Begin(modes(parser)?)
        } else if begins(&[K::SET, K::SESSION, K::CHARACTERISTICS, K::AS, K::TRANSACTION]) {
            Self::SetDefaultModes(modes(parser)?)
        } else if begins(&[K::SET, K::TRANSACTION])
            || begins(&[K::SET, K::LOCAL, K::TRANSACTION])
            || begins(&[K::SET, K::SESSION, K::TRANSACTION])
        {
            Self::SetModes(modes(parser)?)
        } else if begins(&[K::SAVEPOINT]) {
            Self::Savepoint(name(parser)?)
        } else if begins(&[K::RELEASE, K::SAVEPOINT]) || begins(&[K::RELEASE]) {
            Self::Release(name(parser)?)
        } else if let Some(verb) =
            parser.parse_one_of_keywords(&[K::COMMIT, K::END, K::ROLLBACK, K::ABORT])
        {
            let _ = parser.parse_one_of_keywords(&[K::WORK, K::TRANSACTION]);
            if verb == K::ROLLBACK && parser.parse_keyword(K::TO) {
                let _ = parser.parse_keyword(K::SAVEPOINT);
                return Ok(Some(Self::RollBackTo(name(parser)?)));
            }
            let chain = !parser.parse_keywords(&[K::AND, K::NO, K::CHAIN])
                && parser.parse_keywords(&[K::AND, K::CHAIN]);
            Self::End { commit: matches!(verb, K::COMMIT | K::END), chain }
        } else {
            return Ok(None);
        }))
    }
}

fn modes(parser: &mut Parser) -> Result<Vec<(String, String)>, ParserError> {
    const SWITCHES: [(&[K], &str, &str); 4] = [
        (&[K::READ, K::ONLY], "transaction_read_only", "on"),
        (&[K::READ, K::WRITE], "transaction_read_only", "off"),
        (&[K::DEFERRABLE], "transaction_deferrable", "on"),
        (&[K::NOT, K::DEFERRABLE], "transaction_deferrable", "off"),
    ];
    let mut modes = Vec::new();
    while parser.peek_token() != Token::EOF {
        let _ = !modes.is_empty() && parser.consume_token(&Token::Comma);
        let mode = if parser.parse_keywords(&[K::ISOLATION, K::LEVEL]) {
            let level = LEVELS.iter().find(|level| parser.parse_keywords(level.2));
            level.map(|level| ("transaction_isolation", level.1))
        } else {
            SWITCHES.iter().find(|it| parser.parse_keywords(it.0)).map(|it| (it.1, it.2))
        };
        let Some((name, value)) = mode else {
            return parser.expected("a transaction mode", parser.peek_token());
        };
        modes.push((name.into(), value.into()));
    }
    Ok(modes)
}

pub fn no_transaction(what: &str) -> Error {
    let message = format!("{what} can only be used in transaction blocks");
    Error::new(SqlState::NO_ACTIVE_TRANSACTION, message).with_hint("Run BEGIN first.")
}
