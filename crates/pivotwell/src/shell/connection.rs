//! One connection to a coordinator, and one statement's way from it to the output.

use std::io::Write;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use tokio::signal::unix::{SignalKind, signal};
use tokio_postgres::types::Type;
use tokio_postgres::{AsyncMessage, Client, Config, NoTls, SimpleQueryMessage};
use tokio_util::task::AbortOnDropHandle;

use super::format::{Format, Printer};
use crate::cluster::DEFAULT_PORT;

const TIME_TO_CONNECT: Duration = Duration::from_secs(10);

/// The status with which shells report a program that Ctrl-C ended.
const INTERRUPTED: i32 = 130;

pub struct Connection {
    pub client: Client,
}

impl Connection {
    /// Connects to the first of `servers` that answers.
    pub async fn open(servers: &[String], user: &str) -> Result<Self> {
        let mut failure = anyhow!("no server was given");
        for server in servers {
            match tokio::time::timeout(TIME_TO_CONNECT, Self::open_one(server, user)).await {
                Ok(Ok(connection)) => return Ok(connection),
                Ok(Err(error)) => failure = error,
                Err(_) => failure = anyhow!("no answer within {TIME_TO_CONNECT:?}"),
            }
        }
        Err(failure.context(format!("could not connect to {}", servers.iter().join(" or "))))
    }

    async fn open_one(server: &str, user: &str) -> Result<Self> {
        let (host, port) = match server.rsplit_once(':') {
            Some((host, port)) => (host, port.parse().context("the port is not a number")?),
            None => (server, DEFAULT_PORT),
        };
        let (client, mut socket) = Config::new()
            .host(host.trim_matches(['[', ']']))
            .port(port)
            .user(user)
            .dbname("pivotwell")
            .application_name("pivotwell sql")
            .connect(NoTls)
            .await?;
        tokio::spawn(async move {
            while let Some(Ok(message)) = std::future::poll_fn(|cx| socket.poll_message(cx)).await {
                if let AsyncMessage::Notice(notice) = message {
                    eprintln!("{}: {}", notice.severity(), notice.message());
                }
            }
        });
        Ok(Self { client })
    }

    /// Runs one statement, and writes its rows as they arrive.
    pub async fn print(&self, statement: &str, format: Format, out: &mut impl Write) -> Result<()> {
        let _canceller = self.cancel_on_interrupt()?;
        // Rows come as text, and only JSON needs to know which of it is not a string.
        let types: Vec<Type> = match format {
            Format::Json => {
                let prepared = self.client.prepare(statement).await?;
                prepared.columns().iter().map(|column| column.type_().clone()).collect()
            }
            Format::Table | Format::Csv => Vec::new(),
        };
        let mut messages = pin!(self.client.simple_query_raw(statement).await?);
        let mut printer = Printer::new(format, types, out);
        loop {
            let message = match messages.next().now_or_never() {
                Some(message) => message,
                None => {
                    printer.flush()?;
                    messages.next().await
                }
            };
            match message {
                Some(Ok(SimpleQueryMessage::RowDescription(columns))) => {
                    printer.begin(columns.iter().map(|it| it.name().to_owned()).collect())?;
                }
                Some(Ok(SimpleQueryMessage::Row(row))) => {
                    let values = (0..row.len()).map(|at| row.try_get(at));
                    printer.row(&values.collect::<Result<Vec<_>, _>>()?)?;
                }
                Some(Ok(_)) => {}
                Some(Err(error)) => {
                    printer.abandon()?;
                    return Err(error).context("the answer is incomplete");
                }
                None => return Ok(printer.finish()?),
            }
        }
    }

    /// Until the handle is dropped, Ctrl-C cancels the statement, and a second one ends the program.
    fn cancel_on_interrupt(&self) -> Result<AbortOnDropHandle<()>> {
        let (mut interrupts, token) =
            (signal(SignalKind::interrupt())?, self.client.cancel_token());
        Ok(AbortOnDropHandle::new(tokio::spawn(async move {
            interrupts.recv().await;
            tokio::spawn(async move { token.cancel_query(NoTls).await });
            interrupts.recv().await;
            std::process::exit(INTERRUPTED);
        })))
    }
}
