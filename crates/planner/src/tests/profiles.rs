//! However a query pivots, each version is drawn as the whole query, and no row counts twice.

use pivotwell_protocol::profile::{NodeKind, NodeState, PlanGraph, PlanNode};

use super::*;

const TABLES: [Declared; 3] =
    [("scans", 5_000_000, 5_000_000), ("parcels", 50, 2_000_000), ("depots", 900_000, 900)];

fn node<'a>(graph: &'a PlanGraph, title: &str) -> &'a PlanNode {
    graph.nodes.iter().find(|node| node.title == title).unwrap()
}

#[test]
fn the_first_version_shows_the_lie_beside_the_truth() {
    let story = Story::new(&TABLES, Settings::default()).finish();
    let graphs = story.versions.graphs(&story.planner);
    let (first, last) = (&graphs[0], graphs.last().unwrap());
    assert_eq!((first.version.0, last.version), (1, story.planner.version()));
    let parcels = node(first, "parcels");
    assert_eq!((parcels.estimated_rows, parcels.rows), (Some(50.0), Some(Rows(2_000_000))));
    assert_eq!(node(last, "parcels").id, parcels.id);
    assert_eq!(node(last, "parcels").estimated_rows, Some(2_000_000.0));
}

#[test]
fn every_version_has_each_table_and_join_once_under_random_pivots() {
    let mut kept = Rows(0);
    for pivot_chaos in 1..=40 {
        let story = Story::new(&TABLES[..2], Settings { pivot_chaos, ..Settings::default() });
        let story = story.finish();
        for graph in story.versions.graphs(&story.planner) {
            let kinds: Vec<_> = graph.nodes.iter().map(|node| node.kind).collect();
            assert_eq!(kinds, [NodeKind::Join, NodeKind::Scan, NodeKind::Scan], "{graph:#?}");
            for (name, _, rows) in &TABLES[..2] {
                let scan = node(&graph, name);
                assert_eq!((scan.rows, scan.state), (Some(Rows(*rows)), NodeState::Done));
                kept += scan.rows_kept;
            }
        }
    }
    assert!(kept > Rows(0), "no pivot came in the middle of a scan");
}
