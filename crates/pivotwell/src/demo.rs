//! `pivotwell demo`: a join that was planned on a lie mends its plan, and then outlives a worker.
//!
//! Nothing is staged. It starts a real cluster, uses it through SQL as any client could, and fails
//! if two answers differ.

mod narrator;

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::HumanCount;
use itertools::Itertools;
use pivotwell_freight::{Disorder, Freight, Part};

use crate::cluster::{self, Cluster};
use crate::signals::stop_requested;
use narrator::{Analyst, Answer, chapter, say};

const TABLES: [&str; 3] = ["scans", "shipments", "depots"];

const JOIN: &str = "\
SELECT d.region, count(*) AS scans, sum(s.weight_kg) AS kg_handled, max(s.tracking_number) AS latest
FROM scans c
JOIN shipments s ON s.shipment_id = c.shipment_id
JOIN depots d ON d.depot_id = c.depot_id
GROUP BY d.region
ORDER BY d.region";

const LAST_QUERY: &str = "(SELECT max(query_id) FROM system.queries)";

/// On a busy machine the join can be over before its pivot has been seen.
const MOST_TRIES: u32 = 5;

#[derive(Args)]
pub struct Flags {
    /// The size of the data: 1 is a million shipments.
    #[arg(long, env = "PIVOTWELL_SCALE", default_value_t = 4.0)]
    scale: f64,
}

pub async fn run(flags: Flags) -> Result<()> {
    let stop = stop_requested()?;
    let freight = Freight::new(flags.scale, 1)?;
    let folder = tempfile::Builder::new().prefix("pivotwell-demo-").tempdir()?;
    let data = folder.path().join("freight");

    chapter("1. Two years of a freight firm, and a cluster of four workers");
    // Not interrupted, since the folder cannot be removed while it is being written.
    let files = freight.write(&data, Part::WHOLE, Disorder::NONE, |_| {})?;
    let rows = HumanCount(files.iter().map(|file| file.rows).sum());
    say(&format!("Wrote {rows} rows of Parquet under {}.", folder.path().display()));

    let flags = cluster::Flags::temporary(folder.path().join("cluster"), data.clone());
    let mut cluster = Cluster::prepare(&flags)?;
    let outcome = tokio::select! {
        biased;
        () = stop => Err(anyhow::anyhow!("the demo was interrupted")),
        outcome = perform(&mut cluster, &data) => outcome,
    };
    cluster.stop().await;
    folder.close().context("could not remove the demo's folder")?;
    outcome?;
    say("The cluster is stopped and its folder removed. `pivotwell cluster` starts one to keep.");
    Ok(())
}

async fn perform(cluster: &mut Cluster, data: &Path) -> Result<()> {
    cluster.start().await?;
    let analyst = Analyst::connect(cluster.sql_address()).await?;
    load(&analyst, data).await?;
    mislead(&analyst).await?;
    let answer = pivot(&analyst).await?;
    compare(&analyst, &answer).await?;
    survive(cluster, &analyst, &answer).await
}

async fn load(analyst: &Analyst, data: &Path) -> Result<()> {
    for table in TABLES {
        let location = data.join(table).to_string_lossy().replace('\'', "''");
        let create =
            format!("CREATE EXTERNAL TABLE {table} STORED AS PARQUET LOCATION '{location}'");
        analyst.ask(&create).await?;
    }
    analyst.show("ANALYZE").await?;
    analyst.show("SELECT name, row_count, files FROM system.tables").await.map(drop)
}

async fn mislead(analyst: &Analyst) -> Result<()> {
    chapter("2. The statistics go stale");
    say("Say that scans was last analyzed on its first day, and that no footer or sample tells.");
    analyst.show("ALTER TABLE scans SET (row_count = 50)").await?;
    analyst.show("SET pivotwell.file_statistics = off").await?;
    analyst.show("SET pivotwell.sampling = off").await?;
    say("Believing in 50 scans, the planner means to copy all of them to every worker.");
    analyst.show(&format!("EXPLAIN\n{JOIN}")).await.map(drop)
}

async fn pivot(analyst: &Analyst) -> Result<Answer> {
    chapter("3. The join runs, sees the true counts, and changes its plan");
    let answer = analyst.ask(JOIN).await?;
    answer.print();
    say(&format!("That took {:.1?}. Each pivot on the way is in the adaptation log:", answer.took));
    let log = format!(
        "SELECT plan_version, kind, slices_kept, slices_remaining, reason\n\
         FROM system.adaptations WHERE query_id = {LAST_QUERY}"
    );
    analyst.show(&log).await?;
    say(
        "Any slice that had committed by then was kept. Only the remaining ones took the new plan.",
    );
    Ok(answer)
}

async fn compare(analyst: &Analyst, adaptive: &Answer) -> Result<()> {
    chapter("4. The same join, held to its first plan");
    analyst.show("SET pivotwell.adaptive = off").await?;
    let held = analyst.ask(JOIN).await?;
    ensure!(held.rows == adaptive.rows, "the answer differs with adaptation off");
    let (off, on) = (held.took, adaptive.took);
    say(&format!("The answer is the same. It took {off:.1?}, against {on:.1?} with pivots."));
    analyst.ask("SET pivotwell.adaptive = on").await.map(drop)
}

async fn survive(cluster: &mut Cluster, analyst: &Analyst, expected: &Answer) -> Result<()> {
    chapter("5. The same join again, and a worker is killed in mid-pivot");
    let watcher = Analyst::connect(cluster.sql_address()).await?;
    let mut tries = 0;
    let (join, started, (pivot, victim)) = loop {
        let (mut join, started) = (Box::pin(analyst.ask(JOIN)), Instant::now());
        tokio::select! {
            moment = pivot_and_busy_worker(&watcher) => break (join, started, moment?),
            answer = &mut join => drop(answer?),
        }
        tries += 1;
        ensure!(
            tries < MOST_TRIES,
            "the join ended before a worker could be killed: try a larger --scale"
        );
    };
    cluster.kill(&victim);
    let moment = started.elapsed();
    say(&format!("The log showed {pivot} after {moment:.1?}, so {victim} got SIGKILL at once."));
    let answer = join.await?;
    answer.print();
    ensure!(answer.rows == expected.rows, "the answer differs after a worker was killed");
    say(&format!(
        "The answer is the same, after {:.1?}. What was lost was done again:",
        answer.took
    ));
    let history = format!(
        "SELECT state, plan_version, attempts_retried FROM system.queries\n\
         WHERE query_id = {LAST_QUERY}"
    );
    analyst.show(&history).await.map(drop)
}

/// Waits until the running join changes its strategy, its sides or its order. Returns that pivot, and the
/// worker that has the most tasks at that moment.
async fn pivot_and_busy_worker(watcher: &Analyst) -> Result<(String, String)> {
    let question = "\
        SELECT a.kind, w.name
        FROM system.adaptations a JOIN system.queries q USING (query_id), system.workers w
        WHERE q.state = 'running' AND a.kind IN ('broadcast_to_shuffle', 'swap_sides', 'reorder_joins')
        ORDER BY w.running_tasks DESC LIMIT 1";
    loop {
        let found = watcher.ask(question).await?.rows.into_iter().flatten().flatten();
        if let Some(pair) = found.collect_tuple() {
            return Ok(pair);
        }
    }
}
