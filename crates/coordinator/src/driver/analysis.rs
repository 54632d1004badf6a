//! The end of the text of `EXPLAIN ANALYZE`: where the query's time went, and its totals.

use std::time::Duration;

use pivotwell_protocol::profile::{Breakdown, Finishes, LastWorker, StepCosts};
use pivotwell_protocol::{Bytes, Costs, Totals};

const SLOWEST_STEPS: usize = 3;
const SLOWEST_WORKERS: usize = 3;

pub fn describe_costs(breakdown: &Breakdown, totals: &Totals, elapsed: Duration) -> String {
    let Breakdown { stages, steps, workers, discards } = breakdown;
    let mut lines = vec![
        "Profile, with times summed over all attempts".to_owned(),
        columns(
            ["time", "processor", "rows", "bytes", "memory", "spilled"].map(String::from),
            "step",
        ),
    ];
    for stage in stages {
        let (id, title, attempts) = (stage.id, &stage.title, stage.attempts);
        let [took, cpu, longest] =
            [stage.seconds, stage.cpu_seconds, stage.longest_attempt_seconds].map(time);
        lines.push(format!(
            "  Stage {id}, {title}: took {took}, processor {cpu}, attempts {attempts}, the longest {longest}"
        ));
        lines.extend(steps.iter().filter(|step| step.stage == Some(id)).map(describe_step));
        lines.extend(stage.hot_keys.iter().map(|key| format!("    Hot key: {key}")));
        lines.extend(stage.finishes.iter().flat_map(describe_finishes));
    }
    let unstaged = steps.iter().filter(|step| step.stage.is_none()).map(describe_step);
    lines.extend(steps.iter().any(|step| step.stage.is_none()).then(|| "  All stages".to_owned()));
    lines.extend(unstaged);

    let all: f64 = steps.iter().map(|step| step.seconds).sum();
    let mut slowest: Vec<_> = steps.iter().collect();
    slowest.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
    lines.extend(slowest.first().map(|_| "Slowest steps".to_owned()));
    lines.extend(slowest.iter().take(SLOWEST_STEPS).map(|step| {
        let stage = step.stage.map(|id| format!(" (stage {id})")).unwrap_or_default();
        let share = format!("{:.0}%", 100.0 * step.seconds / all);
        format!("  {share:<4} {}{stage}", step.title)
    }));

    let compared = workers
        .iter()
        .take(SLOWEST_WORKERS)
        .filter(|it| it.attempt_seconds > it.expected_seconds && workers.len() > 1);
    lines.extend(compared.clone().next().map(|_| "Slowest workers".to_owned()));
    lines.extend(compared.map(|it| {
        let [took, expected] = [it.attempt_seconds, it.expected_seconds].map(time);
        format!(
            "  {}: its attempts took {took}, and would take the average worker {expected}",
            it.name
        )
    }));

    lines.extend(discards.first().map(|_| "Repeated or thrown away".to_owned()));
    lines.extend(discards.iter().map(|it| {
        let cpu = time(it.cpu_seconds);
        format!(
            "  {}: attempts {}, outputs {}, processor {cpu}",
            it.reason, it.attempts, it.outputs
        )
    }));

    let Totals {
        rows_streamed,
        bytes_shuffled,
        bytes_broadcast,
        bytes_spilled,
        attempts_retried,
        ..
    } = totals;
    let Costs { cpu, queued, bytes_scanned, memory_peak, detours, .. } = totals.costs;
    lines.push(format!(
        "Processor {cpu:.1?}, queued {queued:.1?}, {bytes_scanned} scanned, at most {memory_peak} on a worker, {detours} detours"
    ));
    lines.push(format!(
        "{rows_streamed} rows in {elapsed:.1?}: {bytes_shuffled} shuffled, {bytes_broadcast} broadcast, \
         {bytes_spilled} spilled, {attempts_retried} attempts retried"
    ));
    lines.join("\n")
}

fn describe_finishes(finishes: &Finishes) -> Vec<String> {
    let Finishes { workers, launched, half, most, last, ref spent, ref last_worker } = *finishes;
    let [launched, half, most, last] = [launched, half, most, last].map(time);
    let ended = match workers {
        1 => format!("its worker finished at {last}"),
        _ => format!("of {workers} workers half finished at {half}, 90% at {most}, all at {last}"),
    };
    let all: f64 = spent.values().sum();
    let shares = spent.iter().map(|(purpose, seconds)| (purpose, (100.0 * seconds / all).round()));
    let shares = shares.filter(|it| it.1 > 0.0);
    let shares: Vec<_> = shares.map(|(it, share)| format!("{share}% {}", it.in_words())).collect();
    let mut lines = vec![format!("    Launched at {launched}; {ended}")];
    lines.extend(shares.first().map(|_| format!("    Slots until {most}: {}", shares.join(", "))));
    lines.extend(last_worker.iter().map(|LastWorker { name, cause, detail }| {
        format!("    Last was {name}, {cause}: {detail}")
    }));
    lines
}

fn describe_step(step: &StepCosts) -> String {
    let size = |bytes: Bytes| if bytes.0 == 0 { String::new() } else { bytes.to_string() };
    let rows = step.rows.map(|rows| rows.to_string()).unwrap_or_default();
    let [bytes, memory, spilled] =
        [step.bytes.unwrap_or_default(), step.memory_peak, step.spilled].map(size);
    columns([time(step.seconds), time(step.cpu_seconds), rows, bytes, memory, spilled], &step.title)
}

/// Indentation means nesting in the plans above, so every row begins at the same place.
fn columns([time, others @ ..]: [String; 6], title: &str) -> String {
    format!("    {time:<7}{}  {title}", others.map(|figure| format!(" {figure:>10}")).concat())
}

fn time(seconds: f64) -> String {
    format!("{:.1?}", Duration::try_from_secs_f64(seconds).unwrap_or_default())
}
