//! The catalog in a PostgreSQL server, which coordinators on any machines share.
//!
//! Every wait is bounded on both sides. We give up on a server that is silent, and the server ends
//! the transaction of a coordinator that has stalled, so that its locks hold up nobody for long.

use std::cell::Cell;
use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::{ready, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::runtime::Runtime;
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, Config, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{
    Access, Backend, Connection, Durability, PAGE_ROWS, PATIENCE, Row, Runs, TIME_BETWEEN_TRIES,
    TakePage, Transaction, Value, address, patiently, unavailable, waking_time,
};

const TIME_TO_ANSWER: Duration = Duration::from_secs(10);
/// For what must be tried again on a new connection before a coordinator's lease runs out.
const TIME_TO_ANSWER_IN_A_HURRY: Duration = Duration::from_secs(3);
/// A connection that has answered within this time is not tried before it is used.
const FRESH: Duration = Duration::from_millis(500);
/// How many statements are sent ahead of their answers.
const PIPELINED: usize = 1024;
/// Every value of `synchronous_commit` but `off` waits for the disk, and so is left as it is.
const SESSION_SETTINGS: &str = "SET idle_in_transaction_session_timeout = '2s';
    SET statement_timeout = '9s'; SET lock_timeout = 0;
    SET client_min_messages = error; SET jit = off;
    SELECT set_config('synchronous_commit',
        coalesce(nullif(current_setting('synchronous_commit'), 'off'), 'on'), false)";

/// The name of a file of the log begins with its timeline.
const TIMELINE: &str =
    "('x' || substr(pg_walfile_name(pg_current_wal_lsn()), 1, 8))::bit(32)::bigint";
const MAY_LOSE_COMMITS: &str = "(current_setting('synchronous_standby_names') = ''
    OR current_setting('synchronous_commit') = 'local')";

/// A database that is made again, for a restore, has another OID.
const RUN: &str = "SELECT CAST(extract(epoch FROM pg_postmaster_start_time()) * 1000000 AS BIGINT)
    + oid::bigint FROM pg_database WHERE datname = current_database()";

/// Drives the connections, so that a caller on any runtime or on none can block for an answer.
static SOCKETS: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("catalog").enable_all().build()
});

pub fn is_url(location: &str) -> bool {
    location.starts_with("postgres://") || location.starts_with("postgresql://")
}

/// Whether that database has tables, and this user finds no catalog among them. Nothing is changed.
pub fn is_something_else(url: &str) -> Result<bool> {
    let sql = "SELECT 1::bigint FROM pg_tables
               WHERE schemaname NOT IN ('pg_catalog', 'information_schema')
                   AND (to_regclass('migrations') IS NULL OR to_regclass('counters') IS NULL) LIMIT 1";
    Ok(!Server::new(url)?.begin(None, Access::Glance)?.rows(sql, &[])?.is_empty())
}

pub struct Server {
    config: Config,
    tls: MakeRustlsConnect,
    place: Arc<str>,
}

struct Session {
    client: Client,
    socket: tokio::task::AbortHandle,
    place: Arc<str>,
    prepared: HashMap<(String, Vec<Type>), Statement>,
    time_to_answer: Duration,
    /// Some hosted servers have no log of this kind, or do not show it.
    shows_timeline: bool,
    run: u64,
    /// Of its transaction. `Glance` if it has none.
    access: Access,
    /// No later than its last answer.
    answered_at: Cell<Instant>,
}

impl Server {
    pub fn new(url: &str) -> Result<Self> {
        let variable = |name: &str| std::env::var(name).ok().filter(|it| !it.is_empty());
        let (mut config, tls) = address::read(url, variable)?;
        config.application_name("pivotwell").connect_timeout(PATIENCE);
        Ok(Self { place: address::place(&config).into(), config, tls })
    }

    fn connect(&self) -> Result<Session> {
        let (config, tls) = (self.config.clone(), self.tls.clone());
        let connecting = SOCKETS.as_ref().map_err(Error::internal)?.spawn(async move {
            let (client, socket) = config.connect(tls).await?;
            Ok((client, tokio::spawn(socket).abort_handle()))
        });
        let task = connecting.abort_handle();
        let connected = wait(&self.place, PATIENCE, async {
            connecting.await.map_or(Ok(None), |connected| connected.map(Some))
        });
        task.abort();
        let (client, socket) =
            connected?.ok_or_else(|| unavailable(&self.place, "connecting failed"))?;
        let mut session = Session {
            client,
            socket,
            place: self.place.clone(),
            prepared: HashMap::new(),
            time_to_answer: TIME_TO_ANSWER,
            shows_timeline: true,
            run: 0,
            access: Access::Read,
            answered_at: Cell::new(Instant::now()),
        };
        session.script(SESSION_SETTINGS)?;
        // Until its promotion has ended, it may also lack commits that it is about to replay.
        if !session.rows("SELECT 1 WHERE pg_is_in_recovery()", &[])?.is_empty() {
            return Err(unavailable(&self.place, "it is a standby"));
        }
        match session.script(&format!("SELECT {TIMELINE}")) {
            Err(error) if error.state == SqlState::CANNOT_CONNECT_NOW => return Err(error),
            asked => session.shows_timeline = asked.is_ok(),
        }
        session.run = session.rows(RUN, &[])?.first().map_or(Ok(1), |row| row.get(0))?;
        Ok(session)
    }
}

impl Backend for Server {
    fn begin(
        &self,
        mut idle: Option<Box<dyn Connection>>,
        access: Access,
    ) -> Result<Box<dyn Connection>> {
        let deadline = waking_time() + PATIENCE;
        loop {
            let connect = || Ok(Box::new(self.connect()?) as _);
            let begun = (idle.take().map_or_else(connect, Ok))
                .and_then(|mut connection| connection.begin(access).map(|()| connection));
            match begun {
                Err(error)
                    if error.state == SqlState::CANNOT_CONNECT_NOW
                        && waking_time() + 2 * TIME_BETWEEN_TRIES < deadline =>
                {
                    std::thread::sleep(TIME_BETWEEN_TRIES);
                }
                begun => return begun,
            }
        }
    }

    /// Every commit is synced: the server can crash alone, while those who relied on it live on.
    fn sync(&self, _: Durability) -> Result<()> {
        Ok(())
    }

    fn has_one_writer(&self) -> bool {
        false
    }

    fn check_fit_for_a_catalog(&self, db: &Transaction) -> Result<()> {
        let encoding = db.value::<String>("SELECT current_setting('server_encoding')", &[])?;
        let Some(other) = encoding.filter(|it| it != "UTF8" && it != "SQL_ASCII") else {
            return Ok(());
        };
        let message = format!("the database at {} has the encoding {other}", self.place);
        Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_hint("A catalog holds text in any language. Create the database with UTF8."))
    }

    /// A dump gives a table a new OID, and a promotion or a recovery to a point begins a timeline.
    fn identity(&self) -> String {
        "(coalesce(timeline(), 0) << 32) + 'counters'::regclass::oid::bigint".into()
    }

    fn place(&self) -> String {
        self.place.to_string()
    }
}

impl Session {
    fn wait<T>(&self, answer: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T> {
        self.answered_at.set(Instant::now());
        wait(&self.place, self.time_to_answer, answer)
    }

    /// Sends a statement that fails only if all after it do, and saves its round trip.
    fn send_ahead(&self, sql: &str) -> Result<()> {
        self.sent(self.client.batch_execute(sql)).map(drop)
    }

    /// Sends a request now, after all earlier ones. What it returns waits for the answer.
    fn sent<T, F>(&self, request: F) -> Result<impl Future<Output = F::Output> + use<T, F>>
    where
        F: Future<Output = Result<T, tokio_postgres::Error>>,
    {
        let mut request = Box::pin(request);
        match request.as_mut().now_or_never().transpose() {
            Ok(Some(answer)) => Ok(ready(Ok(answer)).left_future()),
            Ok(None) => Ok(request.right_future()),
            Err(error) => Err(failed(&self.place, &error)),
        }
    }

    fn prepare(&mut self, sql: &str, parameters: &[Value]) -> Result<Statement> {
        let key = (sql.to_owned(), parameters.iter().map(type_of).collect());
        if let Some(statement) = self.prepared.get(&key) {
            return Ok(statement.clone());
        }
        let clock = "CAST(extract(epoch FROM clock_timestamp()) * 1000000 AS BIGINT)";
        let timeline = if self.shows_timeline { TIMELINE } else { "NULL::bigint" };
        let sql = sql.replace("now_micros()", clock).replace("timeline()", timeline);
        let sql = sql.replace("may_lose_commits()", MAY_LOSE_COMMITS);
        let statement = self.wait(self.client.prepare_typed(&sql, &key.1))?;
        self.prepared.insert(key, statement.clone());
        Ok(statement)
    }
}

impl Connection for Session {
    fn run(&self) -> Option<u64> {
        Some(self.run)
    }

    fn begin(&mut self, access: Access) -> Result<()> {
        (self.access, self.time_to_answer) = (access, TIME_TO_ANSWER);
        let fresh = self.answered_at.get().elapsed() < FRESH;
        let sql = match access {
            Access::Glance if fresh => return Ok(()),
            Access::Glance => "SELECT 1",
            // It holds up nobody, so it may outlast a stall.
            Access::Read => {
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
                 SET LOCAL idle_in_transaction_session_timeout = '10min'"
            }
            Access::Rows => "BEGIN ISOLATION LEVEL READ COMMITTED",
            Access::Serial => {
                "BEGIN ISOLATION LEVEL READ COMMITTED;
                 SELECT pg_advisory_xact_lock(hashtext('pivotwell'), hashtext(current_schema()))"
            }
        };
        match access {
            Access::Serial => self.script(sql),
            _ if fresh => self.send_ahead(sql),
            // It waits for no lock, so silence means that the connection has died while it was idle.
            _ => {
                self.hurry();
                self.script(sql).map(|()| self.time_to_answer = TIME_TO_ANSWER)
            }
        }
    }

    fn script(&mut self, sql: &str) -> Result<()> {
        self.wait(self.client.batch_execute(sql))
    }

    fn rows(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Row>> {
        let statement = self.prepare(sql, parameters)?;
        self.wait(async {
            let rows = self.client.query_raw(&statement, parameters).await?;
            rows.and_then(|row| async move { read(&row) }).try_collect().await
        })
    }

    fn pages(&mut self, sql: &str, parameters: &[Value], take: TakePage<'_>) -> Result<()> {
        let statement = self.prepare(sql, parameters)?;
        // Each page is waited for only so long, however many there are.
        self.send_ahead("SET LOCAL statement_timeout = 0")?;
        let rows = self.wait(self.client.query_raw(&statement, parameters))?;
        let mut rows = pin!(rows.map(|row| read(&row?)).fuse());
        loop {
            let page: Vec<_> = self.wait(rows.by_ref().take(PAGE_ROWS).try_collect())?;
            if page.is_empty() {
                return Ok(());
            }
            take(page)?;
        }
    }

    fn execute(&mut self, sql: &str, each: &[&[Value]]) -> Result<Vec<u64>> {
        let statement = self.prepare(sql, each.first().copied().unwrap_or_default())?;
        let mut changed = Vec::new();
        for some in each.chunks(PIPELINED) {
            let answers = some.iter().map(|it| self.client.execute_raw(&statement, *it));
            changed.extend(self.wait(try_join_all(answers))?);
        }
        Ok(changed)
    }

    fn conclude(&mut self, statements: &[Runs]) -> Result<Vec<Vec<u64>>> {
        let mut prepared = Vec::new();
        for (sql, each) in statements {
            prepared.push(each.first().map(|first| self.prepare(sql, first)).transpose()?);
        }
        self.access = Access::Glance;
        let runs = prepared.iter().zip(statements).flat_map(|(statement, (_, each))| {
            statement.iter().flat_map(move |statement| each.iter().map(move |it| (statement, it)))
        });
        let mut changes = Vec::new();
        for (statement, parameters) in runs {
            changes.push(self.sent(self.client.execute_raw(statement, parameters))?);
        }
        // After a failure, it rolls back.
        let commit = self.sent(self.client.batch_execute("COMMIT"))?;
        let changed = self.wait(async { Ok((try_join_all(changes).await?, commit.await?).0) });
        let mut changed = changed.map_err(super::unresolved)?.into_iter();
        Ok(statements.iter().map(|(_, each)| changed.by_ref().take(each.len()).collect()).collect())
    }

    fn commit(&mut self) -> Result<()> {
        match self.access {
            Access::Glance => Ok(()),
            Access::Read => self.send_ahead("COMMIT"),
            Access::Serial | Access::Rows => {
                // After a stall the session may have been ended. Asking first leaves no doubt.
                if self.answered_at.get().elapsed() > FRESH {
                    self.script("SELECT 1")?;
                }
                self.script("COMMIT").map_err(super::unresolved)
            }
        }
    }

    fn hurry(&mut self) {
        self.time_to_answer = TIME_TO_ANSWER_IN_A_HURRY;
    }

    fn take_time(&mut self) -> Result<()> {
        self.time_to_answer = Duration::from_secs(3600);
        // A write holds up all others, so the server must still end it if this process falls silent.
        if self.access != Access::Read {
            self.script("SET LOCAL idle_in_transaction_session_timeout = '20s'")?;
        }
        self.script("SET LOCAL statement_timeout = 0")
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.socket.abort();
    }
}

fn type_of(value: &Value) -> Type {
    match value {
        Value::Integer(_) => Type::INT8,
        Value::Real(_) => Type::FLOAT8,
        Value::Text(_) => Type::TEXT,
        Value::Blob(_) => Type::BYTEA,
    }
}

impl ToSql for Value {
    fn to_sql(
        &self,
        wanted: &Type,
        out: &mut bytes::BytesMut,
    ) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        match self {
            Self::Integer(integer) => integer.to_sql_checked(wanted, out),
            Self::Real(real) => real.to_sql_checked(wanted, out),
            Self::Text(text) => text.to_sql_checked(wanted, out),
            Self::Blob(blob) => blob.as_deref().to_sql_checked(wanted, out),
        }
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

fn read(row: &tokio_postgres::Row) -> Result<Row, tokio_postgres::Error> {
    let columns = row.columns().iter().enumerate().map(|(at, column)| {
        Ok(match *column.type_() {
            Type::BOOL => Value::Integer(row.try_get::<_, Option<bool>>(at)?.map(i64::from)),
            Type::INT4 => Value::Integer(row.try_get::<_, Option<i32>>(at)?.map(i64::from)),
            Type::INT8 => Value::Integer(row.try_get(at)?),
            Type::FLOAT8 => Value::Real(row.try_get(at)?),
            Type::BYTEA => Value::Blob(row.try_get::<_, Option<Vec<u8>>>(at)?.map(Into::into)),
            _ => Value::Text(row.try_get(at)?),
        })
    });
    columns.collect::<Result<_, _>>().map(Row)
}

/// Blocks this thread for an answer, without a runtime or an executor that it may already be in.
fn wait<T>(
    place: &str,
    patience: Duration,
    answer: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T> {
    struct Unpark(std::thread::Thread);
    impl Wake for Unpark {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }
    let waker = Waker::from(Arc::new(Unpark(std::thread::current())));
    let mut answer = pin!(tokio::task::unconstrained(answer));
    let answered = patiently(patience, |time| {
        let deadline = Instant::now() + time;
        loop {
            if let Poll::Ready(answer) = answer.as_mut().poll(&mut Context::from_waker(&waker)) {
                return Some(answer);
            }
            std::thread::park_timeout(deadline.checked_duration_since(Instant::now())?);
        }
    });
    let answer = answered.ok_or_else(|| unavailable(place, "it does not answer"))?;
    answer.map_err(|error| failed(place, &error))
}

fn explained(error: &tokio_postgres::Error) -> String {
    std::error::Error::source(error).map_or(error.to_string(), |cause| format!("{error}: {cause}"))
}

fn failed(place: &str, error: &tokio_postgres::Error) -> Error {
    let cause = std::error::Error::source(error);
    let broken = cause.is_some_and(|cause| cause.is::<std::io::Error>());
    let state = match error.code().map(|code| code.code()) {
        Some("53100") => SqlState::DISK_FULL,
        // Lost connections, a stalled transaction, a standby, conflicts, overload and shutdowns.
        Some(code) if ["08", "25", "40", "53", "57"].contains(&&code[..2]) => {
            return unavailable(place, &explained(error));
        }
        None if broken || cause.is_none() => return unavailable(place, &explained(error)),
        _ => SqlState::IO_ERROR,
    };
    Error::new(state, format!("the catalog database at {place} refused: {}", explained(error)))
}
