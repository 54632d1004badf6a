//! `simulate FIRST COUNT` plays that many seeds, each in all the ways of [`KINDS`], and prints what they
//! reached or which ones failed.

use std::process::ExitCode;

use pivotwell_simulator::{Coverage, KINDS};
use rayon::prelude::*;

fn main() -> ExitCode {
    let numbers: Result<Vec<u64>, _> = std::env::args().skip(1).map(|word| word.parse()).collect();
    let Ok(&[first, count]) = numbers.as_deref() else {
        eprintln!("usage: simulate FIRST_SEED COUNT");
        return ExitCode::FAILURE;
    };
    let play = |seed| {
        let played = std::panic::catch_unwind(|| {
            KINDS.iter().try_fold(Coverage::default(), |all, kind| Ok(all.merge(kind(seed)?)))
        });
        played.unwrap_or_else(|_| {
            Err(format!("seed {seed}: a worker was given a task that makes no sense"))
        })
    };
    let outcomes = (first..first + count).into_par_iter().map(|seed| match play(seed) {
        Ok(reached) => (reached, 0),
        Err(broken) => {
            println!("{broken}");
            (Coverage::default(), 1)
        }
    });
    let (reached, failed) = outcomes.reduce(Default::default, |a, b| (a.0.merge(b.0), a.1 + b.1));
    reached.0.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    println!("{count} seeds, {failed} failed");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
