//! How the demo speaks, and how it shows its SQL and the answers.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::Result;
use comfy_table::ContentArrangement;
use console::Style;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::shell::table;

const PAGE_WIDTH: u16 = 100;

pub struct Analyst(Client);

pub struct Answer {
    names: Vec<String>,
    pub rows: Vec<Vec<Option<String>>>,
    pub took: Duration,
}

impl Analyst {
    pub async fn connect(server: &str) -> Result<Self> {
        let url = format!("postgresql://demo@{server}/pivotwell");
        let (client, socket) = tokio_postgres::connect(&url, NoTls).await?;
        tokio::spawn(socket);
        Ok(Self(client))
    }

    pub async fn ask(&self, sql: &str) -> Result<Answer> {
        let started = Instant::now();
        let messages = self.0.simple_query(sql).await?;
        let mut answer = Answer { names: Vec::new(), rows: Vec::new(), took: started.elapsed() };
        for message in messages {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    answer.names = columns.iter().map(|it| it.name().to_owned()).collect();
                }
                SimpleQueryMessage::Row(row) => {
                    answer
                        .rows
                        .push((0..row.len()).map(|at| row.get(at).map(Into::into)).collect());
                }
                _ => {}
            }
        }
        Ok(answer)
    }

    /// Asks aloud.
    pub async fn show(&self, sql: &str) -> Result<Answer> {
        print(&format!("{sql};"), "    ", Style::new().cyan());
        let answer = self.ask(sql).await?;
        answer.print();
        Ok(answer)
    }
}

impl Answer {
    pub fn print(&self) {
        if self.names == ["QUERY PLAN"] {
            let lines: Vec<_> = self.rows.iter().flatten().flatten().map(String::as_str).collect();
            print(&lines.join("\n"), "    ", Style::new());
        } else if !self.names.is_empty() {
            let mut table = table(&self.names, &self.rows);
            table.set_content_arrangement(ContentArrangement::Dynamic).set_width(PAGE_WIDTH - 4);
            print(&table.to_string(), "    ", Style::new());
        }
    }
}

pub fn chapter(title: &str) {
    print(&format!("\n{title}"), "", Style::new().bold());
}

pub fn say(sentence: &str) {
    print(sentence, "", Style::new());
}

/// One paragraph. If nobody reads it, the demo still goes on to clean up.
fn print(text: &str, indent: &str, style: Style) {
    let text = format!("{indent}{}", text.replace('\n', &format!("\n{indent}")));
    let _ = writeln!(std::io::stdout(), "{}\n", style.apply_to(text));
}
