//! What a call's headers say about its client, and what that client cannot be trusted with.
//!
//! Arrow's JDBC driver needs four precautions. It [shifts the times](super::jdbc_times) that it reads.
//! It binds every time as its JVM's clock in milliseconds,
//! whatever type the parameter has. It [cuts a number](super::stand_ins) to that type. And it sends no
//! `commit()`, no `rollback()` and no count for a batch without parameters,
//! so its writes can differ from what its program asked for.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, TimeUnit};
use hyper::header::{COOKIE, HeaderMap, HeaderValue, SET_COOKIE, USER_AGENT};
use pivotwell_coordinator::session::{JDBC_WRITES, Statement, lost_transaction};
use pivotwell_protocol::{Error, Result, SqlState};

use super::contract::USER_HEADER;
use super::flight_session::Turn;
use super::pass::{Carried, Correction};

/// Arrow's JDBC driver always returns cookies. The other Java clients do not, unless set up to.
const PROBE_COOKIE: &str = "pivotwell-cookies=on";

#[derive(Clone, Copy, PartialEq)]
enum Library {
    Shell,
    /// Arrow's JDBC driver, which names itself from version 19 on.
    Jdbc,
    /// An earlier JDBC driver, ADBC for Java or `FlightSqlClient`: their headers are the same.
    Java,
    /// The one driver behind ADBC for Python, Go, C and R.
    Adbc,
    /// Arrow's driver for Go's `database/sql`, or its bare client: their headers are the same.
    Go,
    Other,
}

#[derive(Clone, Copy)]
pub struct Client {
    library: Library,
    returns_cookies: bool,
    /// Without a pass, its next connection cannot be told from a new client's.
    pub has_pass: bool,
    pass: Option<Correction>,
}

/// What the statements of one call may not do.
#[derive(Clone, Copy, Default)]
pub struct Restrictions {
    /// Leave a setting changed or a transaction open.
    pub is_stateless: bool,
    /// Write, unless the session has opted in.
    may_be_jdbc: bool,
    /// Run at all, unless the session has named a time zone.
    pub needs_zone: bool,
    /// Answer with a time.
    pub misreads_times: bool,
    /// Write at all.
    ignores_rollbacks: bool,
    /// Write in a driver's block, or end it, since it may not be meant for that.
    pub may_be_beside_block: bool,
    /// Write, since the driver may have a transaction that the session lacks.
    pub may_lack_block: bool,
}

impl Client {
    pub fn new(headers: &HeaderMap, pass: Option<&Carried>) -> Self {
        let agent = headers.get(USER_AGENT).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let library = match agent {
            _ if agent.contains("JDBC Flight SQL Driver") => Library::Jdbc,
            _ if agent.contains("grpc-java") => Library::Java,
            _ if agent.contains("ADBC Flight SQL Driver") => Library::Adbc,
            _ if agent.contains("grpc-go") => Library::Go,
            _ if agent.contains("tonic") && headers.contains_key(USER_HEADER) => Library::Shell,
            _ => Library::Other,
        };
        let mut cookies = headers.get_all(COOKIE).iter().filter_map(|it| it.to_str().ok());
        let returns_cookies = cookies.any(|it| it.contains(PROBE_COOKIE));
        Self { library, returns_cookies, has_pass: pass.is_some(), pass: pass.map(Correction::of) }
    }

    /// Lets the next call show whether an unnamed Java client can be the JDBC driver.
    pub fn probe(self, reply: &mut HeaderMap) {
        if self.library == Library::Java && !self.returns_cookies {
            reply.append(SET_COOKIE, HeaderValue::from_static(PROBE_COOKIE));
        }
    }

    /// Before version 19, that shows only from its second call on. It runs nothing in its first.
    pub fn is_jdbc(self) -> bool {
        self.library == Library::Jdbc || self.library == Library::Java && self.returns_cookies
    }

    pub fn is_surely_jdbc(self) -> bool {
        self.library == Library::Jdbc
    }

    /// Many libraries repeat the pass of their login for ever, and ignore those of later replies.
    pub fn takes_every_pass(self) -> bool {
        self.library == Library::Shell
    }

    /// Drivers take no query to another coordinator when one refuses it.
    pub fn tries_others(self) -> bool {
        self.library == Library::Shell
    }

    /// ADBC has one transaction at a time. It expects a prepared statement to run in that, wherever it
    /// was prepared.
    pub fn is_adbc(self) -> bool {
        self.library == Library::Adbc
    }

    pub fn adbc_pass(self) -> Option<Correction> {
        self.pass.filter(|_| self.is_adbc())
    }

    /// Go's `tx.Stmt` means a statement to run in a transaction that its handle does not name.
    pub fn may_omit_transaction(self) -> bool {
        self.library == Library::Go
    }

    /// `is_unlike_jdbc` says that the call has a form that Arrow's JDBC driver never sends.
    pub fn restrictions(self, is_unlike_jdbc: bool, is_uninformed: bool) -> Restrictions {
        let may_be_jdbc = self.library == Library::Jdbc || self.is_jdbc() && !is_unlike_jdbc;
        // ADBC asks once whether there are transactions, and takes any failure for a no.
        let ignores_rollbacks = self.is_adbc() && is_uninformed;
        Restrictions {
            is_stateless: !self.has_pass,
            may_be_jdbc,
            ignores_rollbacks,
            ..Restrictions::default()
        }
    }

    /// The type in which the client is asked to bind a parameter of type `own`.
    pub fn parameter_type(self, own: &DataType) -> DataType {
        match own {
            DataType::Int16 | DataType::Int32 | DataType::Float32
                if self.library == Library::Jdbc =>
            {
                DataType::Float64
            }
            _ => self.time_type(own),
        }
    }

    fn time_type(self, own: &DataType) -> DataType {
        use DataType::*;
        match own {
            _ if !matches!(self.library, Library::Jdbc | Library::Java) => own.clone(),
            // The JDBC driver sends the time on the JVM's clock, also for a type with a time zone.
            // Without one, that is read in the session's time zone and not as UTC.
            Timestamp(..) => Timestamp(TimeUnit::Millisecond, None),
            Time32(_) | Time64(_) => Time32(TimeUnit::Millisecond),
            List(item) => {
                let item = Field::clone(item).with_data_type(self.time_type(item.data_type()));
                List(Arc::new(item))
            }
            _ => own.clone(),
        }
    }
}

pub fn unnamed_zone() -> Error {
    let message =
        "Arrow's JDBC driver cannot bind a timestamptz unless its URL names the JVM's time zone";
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_detail("It sends the time on the JVM's clock, without an offset.")
        .with_hint("Add that zone to the URL, as in timezone=UTC or timezone=Europe/Berlin.")
}

impl Restrictions {
    pub fn check_zone(self, session: &Turn) -> Result<()> {
        if self.needs_zone && !session.has_named_zone() { Err(unnamed_zone()) } else { Ok(()) }
    }

    /// Comes before the first statement of a text runs.
    pub fn check_writes(self, session: &Turn, text: &[Statement]) -> Result<()> {
        let is_ambiguous = self.may_be_beside_block
            && session.drivers_block().is_some()
            && text.iter().any(|it| it.makes_changes() || it.needs_transaction());
        let is_in_vain =
            session.is_beside_block() && text.first().is_some_and(Statement::needs_transaction);
        if is_ambiguous || is_in_vain {
            let message = "the statement does not name the transaction that is in progress";
            return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message).with_hint(
                "Run or prepare it in that transaction: in Go, by tx.Prepare and not tx.Stmt. \
                 To run it by itself, use another connection.",
            ));
        }
        if self.may_lack_block
            && (self.may_be_beside_block || text.iter().any(Statement::is_transactional_write))
        {
            let hint = "Roll back, and run it again. With autocommit, prepare it again.";
            return Err(lost_transaction().with_hint(hint));
        }
        if self.ignores_rollbacks && text.iter().any(Statement::is_transactional_write) {
            let message = "this ADBC connection was opened while the server was unavailable, and may not write";
            return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, message)
                .with_detail("Its driver has not learned of transactions, and would ignore commit() and rollback().")
                .with_hint("Connect again."));
        }
        // The JDBC driver never calls `BeginTransaction`, so a client that has is another.
        if !self.may_be_jdbc
            || session.allows_jdbc_writes()
            || session.drivers_block().is_some()
            || session.is_beside_block()
            || !text.iter().any(Statement::is_transactional_write)
        {
            return Ok(());
        }
        let message = "Arrow's JDBC driver may not write unless its URL opts in";
        Err(Error::new(SqlState::READ_ONLY_TRANSACTION, message)
            .with_detail(
                "It ignores setAutoCommit(false) and rollback(), and runs a batch without \
                 parameters only once. Other Java clients that return cookies can look like it.",
            )
            .with_hint(format!(
                "Write with PostgreSQL's JDBC driver (org.postgresql:postgresql, \
                 jdbc:postgresql://). If the program needs neither a rollback nor such a batch, \
                 add {JDBC_WRITES}=on to its URL, or send that header."
            )))
    }
}
