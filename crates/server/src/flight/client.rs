//! What a call's headers say about its client, and what that client cannot be trusted with.
//!
//! Arrow's JDBC driver needs three precautions. It binds every time in milliseconds, whatever unit the
//! parameter has. It converts a number or a timestamp to the parameter's type without checking for
//! loss. And it sends no `commit()`, no `rollback()` and no count for a batch without parameters, so
//! its writes can differ from what its program asked for.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, TimeUnit};
use hyper::header::{COOKIE, HeaderMap, HeaderValue, SET_COOKIE, USER_AGENT};
use pivotwell_coordinator::session::{
    JDBC_CONVERSIONS, JDBC_WRITES, Parameter, Session, Statement, Value,
};
use pivotwell_protocol::{Error, Result, SqlState};

use super::contract::USER_HEADER;
use super::pass::Carried;

/// Arrow's JDBC driver always returns cookies. The other Java clients do not, unless set up to.
const PROBE_COOKIE: &str = "pivotwell-cookies=on";

#[derive(Clone, Copy, PartialEq)]
enum Library {
    Shell,
    /// Arrow's JDBC driver, which names itself from version 19 on.
    Jdbc,
    /// An earlier JDBC driver, ADBC for Java or `FlightSqlClient`: their headers are the same.
    Java,
    Other,
}

#[derive(Clone, Copy)]
pub struct Client {
    library: Library,
    returns_cookies: bool,
    /// Without a pass, its next connection cannot be told from a new client's.
    pub has_pass: bool,
    /// Whether the pass is from a reply inside a transaction.
    pub pass_has_transaction: bool,
}

/// What the statements of one call may not do.
#[derive(Clone, Copy, Default)]
pub struct Restrictions {
    /// Leave a setting changed or a transaction open.
    pub is_stateless: bool,
    /// Write, unless the session has opted in.
    may_be_jdbc: bool,
    /// Bind a value that the JDBC driver may have changed, unless the session has opted in.
    converts_values: bool,
}

impl Client {
    pub fn new(headers: &HeaderMap, pass: Option<&Carried>) -> Self {
        let agent = headers.get(USER_AGENT).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let library = match agent {
            _ if agent.contains("JDBC Flight SQL Driver") => Library::Jdbc,
            _ if agent.contains("grpc-java") => Library::Java,
            _ if agent.contains("tonic") && headers.contains_key(USER_HEADER) => Library::Shell,
            _ => Library::Other,
        };
        let pass_has_transaction = pass.is_some_and(|it| it.transaction.is_some());
        let mut cookies = headers.get_all(COOKIE).iter().filter_map(|it| it.to_str().ok());
        let returns_cookies = cookies.any(|it| it.contains(PROBE_COOKIE));
        Self { library, returns_cookies, has_pass: pass.is_some(), pass_has_transaction }
    }

    /// Lets the next call show whether an unnamed Java client can be the JDBC driver.
    pub fn probe(self, reply: &mut HeaderMap) {
        if self.library == Library::Java && !self.returns_cookies {
            reply.insert(SET_COOKIE, HeaderValue::from_static(PROBE_COOKIE));
        }
    }

    /// Many libraries repeat the pass of their login for ever, and ignore those of later replies.
    pub fn takes_every_pass(self) -> bool {
        self.library == Library::Shell
    }

    /// `is_unlike_jdbc` says that the call has a form that Arrow's JDBC driver never sends.
    pub fn restrictions(self, is_unlike_jdbc: bool) -> Restrictions {
        let may_be_jdbc =
            self.library == Library::Jdbc || self.library == Library::Java && !is_unlike_jdbc;
        let converts_values = self.library == Library::Jdbc || may_be_jdbc && self.returns_cookies;
        Restrictions { is_stateless: !self.has_pass, may_be_jdbc, converts_values }
    }

    /// The type in which the client is asked to bind a parameter of type `own`.
    pub fn parameter_type(self, own: &DataType) -> DataType {
        use DataType::*;
        match own {
            _ if !matches!(self.library, Library::Jdbc | Library::Java) => own.clone(),
            // The JDBC driver sends the time on the JVM's clock, also for a type with a time zone.
            // Without one, that is read in the session's time zone and not as UTC.
            Timestamp(..) => Timestamp(TimeUnit::Millisecond, None),
            // A double holds every float, and is what PostgreSQL compares a `real` and any number as.
            Float32 if self.library == Library::Jdbc => Float64,
            Time32(_) | Time64(_) => Time32(TimeUnit::Millisecond),
            List(item) => {
                let item = Field::clone(item).with_data_type(self.parameter_type(item.data_type()));
                List(Arc::new(item))
            }
            _ => own.clone(),
        }
    }
}

impl Restrictions {
    /// Refuses the values that Arrow's JDBC driver may have changed before it sent them.
    pub fn check_parameters(self, session: &Session, parameters: &[Parameter]) -> Result<()> {
        if !self.converts_values || session.allows_jdbc_conversions() {
            return Ok(());
        }
        let found = (1..).zip(parameters).find_map(|(number, it)| {
            Some((number, possible_loss(it.data_type.as_ref()?, &it.value)?))
        });
        let Some((number, loss)) = found else { return Ok(()) };
        let message = format!("Arrow's JDBC driver may have changed the value of ${number}");
        Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_detail(loss).with_hint(
            format!(
                "Use PostgreSQL's JDBC driver (org.postgresql:postgresql, jdbc:postgresql://), or \
                 bind a string and cast it, as in ?::text::bigint. If the program binds no such \
                 value, add {JDBC_CONVERSIONS}=on to its URL, or send that header."
            ),
        ))
    }

    /// Comes before the first statement of a text runs.
    pub fn check_writes(self, session: &Session, text: &[Statement]) -> Result<()> {
        // The JDBC driver never calls `BeginTransaction`, so a client that has is another.
        if !self.may_be_jdbc
            || session.allows_jdbc_writes()
            || session.is_in_drivers_block()
            || !text.iter().any(Statement::is_transactional_write)
        {
            return Ok(());
        }
        let message = "Arrow's JDBC driver may not write unless its URL opts in";
        Err(Error::new(SqlState::READ_ONLY_TRANSACTION, message)
            .with_detail(
                "It ignores setAutoCommit(false) and rollback(), and runs a batch without \
                 parameters only once. Other Java clients' prepared statements can look like its own.",
            )
            .with_hint(format!(
                "Write with PostgreSQL's JDBC driver (org.postgresql:postgresql, \
                 jdbc:postgresql://). If the program needs neither a rollback nor such a batch, \
                 add {JDBC_WRITES}=on to its URL, or send that header."
            )))
    }
}

/// What the JDBC driver may have done to a value that arrived as `data_type`. No description of the
/// parameter prevents these: see `journal/bugs/k81-jdbc-converts-values.md`.
fn possible_loss(data_type: &DataType, value: &Value) -> Option<&'static str> {
    use DataType::*;
    match (data_type, value) {
        (_, Value::Null) => None,
        (List(item), _)
            if matches!(item.data_type(), Interval(_) | Duration(_) | Decimal256(..)) =>
        {
            Some("It sends NULL for each element of an array of this type.")
        }
        (List(item), Value::List(all)) => {
            all.iter().find_map(|it| possible_loss(item.data_type(), it))
        }
        (Timestamp(..), _) => Some(
            "It drops a timestamp's microseconds and its offset from UTC, so one that is bound \
             with a Calendar, or in the hour that autumn repeats, becomes another.",
        ),
        (Date32 | Time32(_), _) => Some(
            "It sends the next day for a date before 1970 that has a time of day, and takes a \
             date, a time and an int for each other.",
        ),
        (Float32, _) => Some("It rounds any number to a real, so 0.1 would equal 0.1::real."),
        (Float64, Value::Text(number)) if number.parse().is_ok_and(f64::is_infinite) => {
            Some("It sends an infinity for a BigDecimal that is too large for a double.")
        }
        _ if data_type.is_integer() => Some(
            "It cuts any number to the parameter's integer type, so 1.7 or 4294967297 can arrive as 1.",
        ),
        _ => None,
    }
}
