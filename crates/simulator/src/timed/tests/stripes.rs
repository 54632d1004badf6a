use super::*;

#[test]
fn a_scan_of_a_striped_table_keeps_hundreds_of_uneven_workers_busy_with_their_own_files() {
    let setup = Setup { workers: 240, rows_a_worker: 100_000_000, seed: 0 };
    let mut cluster = Cluster::new(setup);
    let Ended { took, costs, .. } = cluster.alone(Kind::Striped);
    let busy = costs.cpu / setup.workers;
    assert!(took < busy.mul_f64(1.5), "{took:?} for {busy:?} of work");
    let workers = cluster.profile().unwrap().breakdown.workers;
    let sent: u64 = workers.iter().map(|worker| worker.bytes_sent.0).sum();
    let stored = setup.rows_a_worker * u64::from(setup.workers) * mix::ROW_BYTES;
    assert!(sent < stored / 25, "{sent} of {stored} bytes were sent");
}
