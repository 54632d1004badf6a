//! Random queries over random tables, with a catalog that lies, and their right answers.

mod fan_out;
mod hazards;
mod late_columns;
mod nearest;
mod ordered_tables;
mod own_keys;

use std::sync::Arc;

use pivotwell_planner::query::{
    Column, Equality, Expr, JoinType, ListedFile, Query, Relation, Table, TableSnapshot,
};
use pivotwell_protocol::{
    Aggregate, AggregateCall, Bytes, ColumnId, ExprId, JoinKey, JoinKind, JoinOrder, JoinStrategy,
    Rows, Settings, Side, SortKey, TableId, Value, ZoneKey,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

pub use self::own_keys::span_of;
use crate::Random;
use crate::rows::{self, Condition, Row};

/// A relation with more rows than this is aggregated before it is joined again.
const MOST_ROWS: usize = 150;

#[derive(Clone)]
pub struct Case {
    pub query: Query,
    pub settings: Settings,
    /// By table, row and field.
    pub data: Vec<Vec<Vec<Option<i64>>>>,
    /// How many rows each row is reported as, so that small tables meet large tables' thresholds.
    pub weight: u64,
    /// Those rows share their key, so that a bucket can stand out.
    pub skewed: bool,
    pub answer: Vec<Vec<Option<i64>>>,
    pub ordered: bool,
    /// A partial aggregate gives its groups out at random moments, as under pressure.
    pub splits_groups: bool,
}

/// A relation, with its columns and its true rows.
#[derive(Clone)]
pub struct Part {
    relation: Relation,
    pub columns: Vec<ColumnId>,
    rows: Vec<Row>,
}

pub struct Builder<'a> {
    case: Case,
    random: &'a mut Random,
}

impl<'a> Builder<'a> {
    pub fn new(weight: u64, random: &'a mut Random) -> Self {
        let root = Relation::Union { inputs: Vec::new(), columns: Vec::new() };
        let query = Query {
            audits: Vec::new(),
            filing: None,
            root,
            output: Vec::new(),
            columns: Vec::new(),
            exprs: Vec::new(),
            tables: Vec::new(),
            shared: Vec::new(),
        };
        let case = Case {
            query,
            settings: Settings::default(),
            data: Vec::new(),
            weight,
            skewed: true,
            answer: Vec::new(),
            ordered: false,
            splits_groups: false,
        };
        Self { case, random }
    }

    pub fn random_case(random: &'a mut Random) -> Case {
        let weight = *[1, 1, 1_000, 100_000].choose(random).unwrap_or(&1);
        let mut builder = Self::new(weight, random);
        let tables = builder.random.random_range(2..=6);
        let mut part = builder.random_part(tables);
        let ordered = builder.random.random_bool(0.2);
        if ordered {
            part = builder.sorted(part);
        }
        let settings = random_settings(builder.random);
        Case { ordered, ..builder.finish(part, settings) }
    }

    pub fn finish(mut self, part: Part, settings: Settings) -> Case {
        self.case.answer = part.rows.iter().map(|row| rows::pick(row, &part.columns)).collect();
        (self.case.query.root, self.case.query.output) = (part.relation, part.columns);
        Case { settings, ..self.case }
    }

    fn random_part(&mut self, tables: usize) -> Part {
        let mut part = if tables == 1 {
            self.random_scan()
        } else {
            let split = self.random.random_range(1..tables);
            let (left, right) = (self.random_part(split), self.random_part(tables - split));
            match self.random.random_range(0..12) {
                0 => self.union(left, right),
                1 => self.self_join(left),
                _ => self.random_join(left, right),
            }
        };
        match self.random.random_range(0..16) {
            _ if part.rows.len() > MOST_ROWS => part = self.random_aggregate(part),
            0 => part = self.random_aggregate(part),
            1 | 2 => part = self.filter(part),
            3 => part = self.scattered(part),
            _ => {}
        }
        part
    }

    fn column(&mut self) -> ColumnId {
        let id = ColumnId(self.case.query.columns.len() as u32);
        self.case.query.columns.push(Column {
            name: id.to_string(),
            width: 8.0,
            ..Column::default()
        });
        id
    }

    fn expr(&mut self, columns: Vec<ColumnId>, volatile: bool) -> ExprId {
        let fallible = self.random.random_bool(0.1);
        self.case.query.exprs.push(Expr {
            confines: None,
            text: format!("{columns:?}"),
            columns,
            selectivity: 0.5,
            volatile,
            fallible,
            ..Expr::default()
        });
        ExprId(self.case.query.exprs.len() as u32 - 1)
    }

    fn any_column(&mut self, part: &Part) -> ColumnId {
        part.columns[self.random.random_range(0..part.columns.len())]
    }

    fn random_scan(&mut self) -> Part {
        let count = *[0, 1, 5, 12, 12, 30, 30, 60].choose(self.random).unwrap_or(&0);
        let (values, hot) = (self.random.random_range(3..40), self.random.random_bool(0.3));
        let mut value = || match self.random.random_range(0..10) {
            0 => None,
            1..=3 if hot => Some(1),
            _ => Some(self.random.random_range(0..values)),
        };
        let data = (0..count).map(|_| vec![value(), value()]).collect();
        let lie = 10f64.powi(self.random.random_range(-6..=6));
        let group = self.random.random_range(1..=12);
        self.scan(data, lie, group)
    }

    /// A table in row groups of `group` rows, whose size the catalog has wrong by the factor `lie`.
    pub fn scan(&mut self, data: Vec<Vec<Option<i64>>>, lie: f64, group: usize) -> Part {
        const GROUPS_A_FILE: usize = 3;
        let (table, weight) = (TableId(self.case.data.len() as u32), self.case.weight);
        let row_groups = data
            .chunks(group)
            .map(|rows| (Rows(rows.len() as u64 * weight), Bytes(rows.len() as u64 * weight * 16)));
        let row_groups: Vec<_> = row_groups.collect();
        let file = |groups: &[_]| ListedFile {
            file: Arc::default(),
            row_groups: groups.to_vec(),
            zones: Arc::default(),
        };
        self.case.query.tables.push(Table {
            name: table.to_string(),
            sorted_by: None,
            catalog_rows: Rows(((data.len() as u64 * weight) as f64 * lie) as u64),
            files: TableSnapshot::of_listing(&Vec::from_iter(
                row_groups.chunks(GROUPS_A_FILE).map(file),
            )),
        });
        let columns = vec![self.column(), self.column()];
        for (field, column) in (0..).zip(&columns) {
            self.case.query.columns[column.index()].zone = Some(ZoneKey(field));
        }
        let rows = data
            .iter()
            .map(|row| columns.iter().copied().zip(row.iter().copied()).collect())
            .collect();
        self.case.data.push(data);
        let fields = columns.iter().copied().enumerate().collect();
        Part {
            relation: Relation::Scan { table, fields, filters: Vec::new(), selectivity: 1.0 },
            columns,
            rows,
        }
    }

    fn filter(&mut self, mut part: Part) -> Part {
        let columns = vec![self.any_column(&part), self.any_column(&part)];
        let predicate = self.expr(columns, false);
        part.rows.retain(|row| rows::passes(&self.case.query, &[predicate], row));
        match &mut part.relation {
            Relation::Scan { filters, .. } => filters.push(predicate),
            relation => {
                *relation = Relation::Filter { input: Box::new(relation.clone()), predicate }
            }
        }
        part
    }

    fn random_join(&mut self, left: Part, right: Part) -> Part {
        let kind = match self.random.random_range(0..10) {
            0 | 1 => JoinType::Left,
            2 => JoinType::Full,
            3 => JoinType::Semi,
            4 => JoinType::Anti,
            5 => JoinType::Mark(self.column()),
            _ => JoinType::Inner,
        };
        let count = *[0, 1, 1, 1, 1, 1, 1, 1, 2, 2].choose(self.random).unwrap_or(&1);
        let mut equality = || Equality {
            left: self.any_column(&left),
            right: self.any_column(&right),
            null_safe: self.random.random_bool(0.1),
        };
        let keys = (0..count).map(|_| equality()).collect();
        let both = vec![self.any_column(&left), self.any_column(&right)];
        let residual = self.random.random_bool(0.25).then(|| self.expr(both, false));
        self.join(kind, left, right, keys, residual.into_iter().collect())
    }

    pub fn join(
        &mut self,
        kind: JoinType,
        left: Part,
        right: Part,
        keys: Vec<Equality>,
        residual: Vec<ExprId>,
    ) -> Part {
        let (joined, added) = match kind {
            JoinType::Inner => (JoinKind::Inner, right.columns),
            JoinType::Full => (JoinKind::Full, right.columns),
            JoinType::Left => (JoinKind::Outer(Side::Probe), right.columns),
            JoinType::Semi => (JoinKind::Semi(Side::Probe), Vec::new()),
            JoinType::Anti => (JoinKind::Anti(Side::Probe), Vec::new()),
            JoinType::Mark(mark) => (JoinKind::Mark(Side::Probe, mark), vec![mark]),
        };
        let columns = [left.columns, added].concat();
        let pairs: Vec<_> = keys
            .iter()
            .map(|key| JoinKey {
                probe: key.left,
                build: key.right,
                null_safe: key.null_safe,
                by_bits: false,
            })
            .collect();
        let condition = Condition {
            query: &self.case.query,
            kind: joined,
            keys: &pairs,
            residual: &residual,
            luck: 0,
        };
        let rows = condition.join(&left.rows, &right.rows, &columns, true).rows;
        let relation = Relation::Join {
            kind,
            left: Box::new(left.relation),
            right: Box::new(right.relation),
            keys,
            residual,
        };
        Part { relation, columns, rows }
    }

    fn project(&mut self, part: Part, values: Vec<(ColumnId, Value)>) -> Part {
        let rows = part
            .rows
            .iter()
            .map(|row| rows::project(&self.case.query, &values, row, self.random))
            .collect();
        let columns = values.iter().map(|value| value.0).collect();
        Part {
            relation: Relation::Project { input: Box::new(part.relation), columns: values },
            columns,
            rows,
        }
    }

    fn union(&mut self, left: Part, right: Part) -> Part {
        let columns = vec![self.column(), self.column()];
        let (mut inputs, mut rows) = (Vec::new(), Vec::new());
        for part in [left, right] {
            let values = columns
                .iter()
                .map(|&column| (column, Value::Column(self.any_column(&part))))
                .collect();
            let part = self.project(part, values);
            inputs.push(part.relation);
            rows.extend(part.rows);
        }
        Part { relation: Relation::Union { inputs, columns: columns.clone() }, columns, rows }
    }

    /// Joins two readers of one shared subplan.
    fn self_join(&mut self, part: Part) -> Part {
        let [left, right] = self.readers(part);
        self.random_join(left, right)
    }

    fn readers(&mut self, part: Part) -> [Part; 2] {
        let index = self.case.query.shared.len();
        self.case.query.shared.push(part.relation.clone());
        let mut reader = || {
            let columns: Vec<_> = part.columns.iter().map(|&read| (self.column(), read)).collect();
            let values = columns.iter().map(|&(own, read)| (own, Value::Column(read))).collect();
            Part {
                relation: Relation::Shared { index, columns },
                ..self.project(part.clone(), values)
            }
        };
        [reader(), reader()]
    }

    fn random_aggregate(&mut self, part: Part) -> Part {
        let keys = self.random.random_bool(0.9).then(|| self.any_column(&part));
        self.aggregate(part, keys.into_iter().collect(), Vec::new())
    }

    fn aggregate(&mut self, part: Part, keys: Vec<ColumnId>, summed: Vec<ColumnId>) -> Part {
        self.aggregate_each(part, keys, vec![summed])
    }

    /// A call for each list of columns. One without any counts the rows.
    fn aggregate_each(
        &mut self,
        part: Part,
        keys: Vec<ColumnId>,
        lists: Vec<Vec<ColumnId>>,
    ) -> Part {
        let calls = Vec::from_iter(lists.into_iter().map(|summed| AggregateCall {
            // Only chaos narrows them.
            is_percentile: summed.is_empty(),
            call: self.expr(summed, false),
            states: vec![self.column()],
            is_bounded: true,
            output: self.column(),
            weighting: Default::default(),
        }));
        for call in &calls {
            self.case.query.exprs[call.call.index()].call = Some(fan_out::SUM);
        }
        let columns = keys.iter().copied().chain(calls.iter().map(|call| call.output)).collect();
        let aggregate = Aggregate { keys, sets: None, calls };
        let rows = rows::aggregate_finally(
            &aggregate,
            &rows::aggregate_partially(&self.case.query, &aggregate, &part.rows),
        );
        Part {
            relation: Relation::Aggregate { input: Box::new(part.relation), aggregate },
            columns,
            rows,
        }
    }

    /// One of its columns, a random number, and how many rows have both.
    pub fn random_groups(&mut self, part: Part) -> Part {
        let (key, random) = (self.any_column(&part), self.column());
        let values =
            vec![(key, Value::Column(key)), (random, Value::Expr(self.expr(Vec::new(), true)))];
        let part = self.project(part, values);
        self.aggregate(part, vec![key, random], Vec::new())
    }

    /// Counts rows by way of random groups. The count is right only if no attempt's are mixed
    /// with another's.
    pub fn scattered(&mut self, part: Part) -> Part {
        let part = self.random_groups(part);
        let (key, count) = (part.columns[0], part.columns[2]);
        self.aggregate(part, vec![key], vec![count])
    }

    /// Joins each row to a random one of a second table, and keeps only its own columns. So its rows
    /// stream while it is in a stage that cannot be repeated.
    #[cfg(test)]
    pub fn dice_case(random: &'a mut Random) -> Case {
        let weight = *[1_000, 100_000].choose(random).unwrap_or(&1);
        let mut builder = Self::new(weight, random);
        let [rows, faces] = [60, 8].map(|count| {
            let lie = 1000f64.powi(builder.random.random_range(-1..=1));
            builder.scan((0..count).map(|row| vec![Some(row); 2]).collect(), lie, 2)
        });
        let (own, dice) = (rows.columns[0], builder.column());
        let roll = Value::Expr(builder.expr(Vec::new(), true));
        let rolled = builder.project(rows, vec![(own, Value::Column(own)), (dice, roll)]);
        let keys = vec![Equality { left: dice, right: faces.columns[0], null_safe: false }];
        let joined = builder.join(JoinType::Inner, rolled, faces, keys, Vec::new());
        let settings = random_settings(builder.random);
        builder.finish(Part { columns: vec![own], ..joined }, settings)
    }

    fn sorted(&mut self, mut part: Part) -> Part {
        let keys: Vec<_> = part
            .columns
            .iter()
            .map(|&column| SortKey { column, descending: false, nulls_first: true })
            .collect();
        part.rows.sort_by_key(|row| rows::sort_key(row, &keys));
        part.relation = Relation::Sort { input: Box::new(part.relation), keys, is_total: false };
        if self.random.random_bool(0.4) {
            part.rows = part.rows.into_iter().skip(2).take(9).collect();
            part.relation =
                Relation::Limit { input: Box::new(part.relation), skip: 2, fetch: Some(9) };
        }
        part
    }
}

fn random_settings(random: &mut Random) -> Settings {
    Settings {
        adaptive: random.random_bool(0.9),
        file_statistics: random.random(),
        sampling: true,
        divergence_threshold: if random.random_bool(0.2) { 1.1 } else { 4.0 },
        broadcast_limit: random.random_bool(0.4).then(|| Bytes(1 << random.random_range(4..26))),
        join_strategy: [JoinStrategy::Auto, JoinStrategy::Broadcast, JoinStrategy::Shuffle]
            [random.random_range(0..3)],
        join_order: if random.random_bool(0.3) { JoinOrder::Written } else { JoinOrder::Auto },
        pivot_chaos: if random.random_bool(0.6) { random.random() } else { 0 },
        ..Settings::default()
    }
}
