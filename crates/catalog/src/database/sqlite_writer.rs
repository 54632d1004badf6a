//! A small process that writes to a shared SQLite file on a coordinator's behalf.
//!
//! SQLite has one lock for writers, and nobody can take it from a process that has been stopped. A
//! coordinator that stalled while it held that lock would stall the others, just when they should
//! take its queries over. So a child process, the SQLite writer, holds the lock. It exits if a
//! transaction stands still, as a PostgreSQL server would end it, and when its coordinator does.

use std::io::{self, BufReader, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use pivotwell_protocol::{Error, Result, SqlState};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::sqlite::Handle;
use super::{Access, Connection, Row, Runs, Value};

/// The program's subcommand that runs [`serve_as_sqlite_writer`], with the file's path.
pub const SQLITE_WRITER_COMMAND: &str = "catalog-scribe";
const LONGEST_STANDSTILL: Duration = Duration::from_secs(2);
const TIME_TO_ANSWER: Duration = Duration::from_secs(30);

/// The first after a commit begins a transaction.
#[derive(Serialize, Deserialize)]
enum Request {
    Script(String),
    Rows(String, Vec<Value>),
    Execute(String, Vec<Vec<Value>>),
    /// With the last statements, which get their answers even so.
    Commit(Vec<Runs>),
}

/// The rows, or how many each run changed.
type Reply = Result<(Vec<Row>, Vec<Vec<u64>>)>;

pub struct SqliteWriter {
    process: Child,
    socket: BufReader<UnixStream>,
    open: bool,
}

impl SqliteWriter {
    pub fn start(path: &Path) -> Result<Self> {
        let start = || {
            let (socket, theirs) = UnixStream::pair()?;
            socket.set_read_timeout(Some(TIME_TO_ANSWER))?;
            // In a group of its own, so that what stops the coordinator's does not stop it.
            let process = Command::new("/proc/self/exe")
                .arg0("pivotwell")
                .arg(SQLITE_WRITER_COMMAND)
                .arg(path)
                .env_remove("PIVOTWELL_CONFIG")
                .stdin(OwnedFd::from(theirs))
                .stdout(Stdio::null())
                .process_group(0)
                .spawn()?;
            Ok(Self { process, socket: BufReader::new(socket), open: false })
        };
        start().map_err(gone)
    }

    pub fn is_alive(&mut self) -> bool {
        matches!(self.process.try_wait(), Ok(None))
    }

    fn ask(&mut self, request: &Request) -> Reply {
        let reply = send(self.socket.get_mut(), request).and_then(|()| receive(&mut self.socket));
        reply.unwrap_or_else(|cause| Err(gone(cause)))
    }
}

impl Connection for SqliteWriter {
    fn begin(&mut self, _: Access) -> Result<()> {
        self.open = true;
        Ok(())
    }

    fn script(&mut self, sql: &str) -> Result<()> {
        self.ask(&Request::Script(sql.into())).map(drop)
    }

    fn rows(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Row>> {
        Ok(self.ask(&Request::Rows(sql.into(), parameters.into()))?.0)
    }

    fn execute(&mut self, sql: &str, each: &[&[Value]]) -> Result<Vec<u64>> {
        let request = Request::Execute(sql.into(), each.iter().map(|it| it.to_vec()).collect());
        Ok(self.ask(&request)?.1.concat())
    }

    fn conclude(&mut self, statements: &[Runs]) -> Result<Vec<Vec<u64>>> {
        self.open = false;
        send(self.socket.get_mut(), &Request::Commit(statements.into())).map_err(gone)?;
        let reply: io::Result<Reply> = receive(&mut self.socket);
        Ok(reply.map_err(|cause| super::unresolved(gone(cause)))??.1)
    }

    fn commit(&mut self) -> Result<()> {
        if self.open { self.conclude(&[]).map(drop) } else { Ok(()) }
    }
}

impl Drop for SqliteWriter {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Serves the socket that is this process's standard input, until that ends or stands still.
pub fn serve_as_sqlite_writer(path: &Path) -> Result<()> {
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned().map_err(gone)?);
    socket.set_write_timeout(Some(LONGEST_STANDSTILL)).map_err(gone)?;
    let (mut socket, mut file) = (BufReader::new(socket), Handle::open(path)?);
    let mut open = false;
    while let Ok(request) = receive::<Request>(&mut socket) {
        let begun = if open { Ok(()) } else { file.begin(Access::Serial) };
        let stays_open = begun.is_ok() && !matches!(request, Request::Commit(_));
        let reply: Reply = begun.and_then(|()| match request {
            Request::Script(sql) => file.script(&sql).map(|()| Default::default()),
            Request::Rows(sql, parameters) => Ok((file.rows(&sql, &parameters)?, Vec::new())),
            Request::Execute(sql, each) => Ok((Vec::new(), file.conclude(&[(sql, each)])?)),
            Request::Commit(last) => {
                let changed = file.conclude(&last)?;
                file.commit().map(|()| (Vec::new(), changed))
            }
        });
        // Exiting rolls back what has failed to commit.
        let failed = !stays_open && reply.is_err();
        if std::mem::replace(&mut open, stays_open) != open {
            socket.get_ref().set_read_timeout(open.then_some(LONGEST_STANDSTILL)).map_err(gone)?;
        }
        if send(socket.get_mut(), &reply).is_err() || failed {
            break;
        }
    }
    Ok(())
}

fn send(socket: &mut UnixStream, message: &impl Serialize) -> io::Result<()> {
    let mut framed = postcard::to_extend(message, vec![0; 8]).map_err(io::Error::other)?;
    let length = framed.len() as u64 - 8;
    framed[..8].copy_from_slice(&length.to_le_bytes());
    socket.write_all(&framed)
}

fn receive<T: DeserializeOwned>(socket: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 8];
    socket.read_exact(&mut length)?;
    let mut message = vec![0; u64::from_le_bytes(length) as usize];
    socket.read_exact(&mut message)?;
    postcard::from_bytes(&message).map_err(io::Error::other)
}

fn gone(cause: io::Error) -> Error {
    let message = format!("the process that writes to the catalog is gone: {cause}");
    Error::new(SqlState::CANNOT_CONNECT_NOW, message).with_hint("Try again.")
}
