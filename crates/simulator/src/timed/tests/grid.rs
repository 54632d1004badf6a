use pivotwell_protocol::ShuffleRoute;

use super::*;

#[test]
fn a_column_that_loses_half_its_speed_after_the_scans_is_helped_by_the_others() {
    let mut cluster = cluster(64, 30_000_000);
    cluster.settings.shuffle_route = ShuffleRoute::Grid;
    let calm = cluster.alone(Kind::Join).took;
    cluster.alone_with(Kind::Join, (0..64).step_by(8).map(|id| (calm / 3, id, Fault::Slow(2.0))));
    let stages = cluster.profile().unwrap().breakdown.stages;
    let join = stages.into_iter().find(|it| it.title.starts_with("join")).unwrap();
    let ends = join.finishes.unwrap();
    assert!(ends.last < 1.25 * ends.half, "{ends:?}");
}
