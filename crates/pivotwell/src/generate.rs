//! `pivotwell generate`: writes the freight data set.

use std::path::PathBuf;

use anyhow::Result;
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressStyle};
use pivotwell_freight::{Disorder, Freight, Part, Table};

#[derive(clap::Args)]
pub struct Flags {
    /// The folder to write in. It gets one folder of Parquet files for each table.
    #[arg(long, default_value = "freight")]
    out: PathBuf,
    /// 1 is about five million rows in all. Fractions work.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// The same seed and scale give the same rows.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The share of each table's rows, from 0 to 1, to move to random places. The rows stay the same.
    #[arg(long, default_value_t = 0.0)]
    disorder: f64,
    /// Write only this part, counted from 0. Any machine can write any part.
    #[arg(long, requires = "parts")]
    part: Option<u64>,
    /// How many parts the data set is divided into.
    #[arg(long, requires = "part")]
    parts: Option<u64>,
}

pub fn run(flags: Flags) -> Result<()> {
    let freight = Freight::new(flags.scale, flags.seed)?;
    let disorder = Disorder::new(flags.disorder)?;
    let part = Part::new(flags.part.unwrap_or(0), flags.parts.unwrap_or(1))?;
    let rows = Table::ALL.map(|table| freight.rows_of(table, part));
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} rows, {eta} left")?;
    let progress = ProgressBar::new(rows.iter().map(|rows| rows.end - rows.start).sum());
    progress.set_style(style);
    let written = freight.write(&flags.out, part, disorder, |file| progress.inc(file.rows));
    progress.finish_and_clear();
    let written = written?;

    for table in Table::ALL {
        let files = || written.iter().filter(|file| file.table == table);
        let rows = HumanCount(files().map(|file| file.rows).sum()).to_string();
        let bytes = HumanBytes(files().map(|file| file.bytes).sum()).to_string();
        println!("{:<10} {rows:>18} rows {bytes:>11}", table.name());
    }
    println!("Written to {}", flags.out.display());
    Ok(())
}
