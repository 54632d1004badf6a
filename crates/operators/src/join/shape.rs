//! A join with its column ids resolved to positions in its inputs.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::utils::collect_columns;
use pivotwell_protocol::{ColumnId, Join, JoinKind, Side};
use pivotwell_runtime::exec::Plan;

use super::first::Carrier;
use super::keys::KeyColumns;
use super::output::{Origin, Projection};
use super::repeats::Watch;
use super::search::Searcher;
use crate::narrow_form::narrow_rows;

pub struct Shape {
    pub kind: JoinKind,
    pub probe: SchemaRef,
    pub probe_keys: KeyColumns,
    pub build_keys: KeyColumns,
    pub residual: Option<Residual>,
    pub output: Projection,
    pub marks: Option<Projection>,
    /// Set if the residual may be searched.
    pub searcher: Option<Arc<Searcher>>,
    /// Set if a probe row keeps only its first match.
    pub carrier: Option<Carrier>,
    /// At most one for each side.
    pub watches: Vec<Watch>,
}

pub struct Residual {
    pub predicate: Arc<dyn PhysicalExpr>,
    /// Every column of both sides is in its place, but those that it does not read are left blank.
    pub input: Projection,
}

impl Shape {
    pub fn new(
        join: &Join,
        probe: SchemaRef,
        build: SchemaRef,
        residual: Option<Arc<dyn PhysicalExpr>>,
    ) -> Result<Self> {
        let probe_keys = KeyColumns::new(&join.keys, Side::Probe, &probe)?;
        let build_keys = KeyColumns::new(&join.keys, Side::Build, &build)?;
        for (&left, &right) in probe_keys.positions.iter().zip(&build_keys.positions) {
            let (left, right) = (probe.field(left).data_type(), build.field(right).data_type());
            if !left.equals_datatype(right) {
                return internal_err!("{} compares {left} with {right}", join.id);
            }
        }
        let sides = Sides { probe: &probe, build: &build };
        let output = join.output.iter().map(|&column| sides.output(join.kind, column));
        let marks = join.marks.as_ref().map(|marks| {
            let columns = marks.columns.iter().map(|&column| sides.find(Side::Build, column));
            columns.collect::<Result<Projection>>()
        });
        Ok(Self {
            kind: join.kind,
            probe_keys,
            build_keys,
            residual: residual.map(|predicate| sides.residual(predicate)).transpose()?,
            output: output.collect::<Result<_>>()?,
            marks: marks.transpose()?,
            searcher: None,
            carrier: None,
            watches: [Side::Probe, Side::Build]
                .iter()
                .flat_map(|&it| sides.watch(join, it))
                .collect(),
            probe,
        })
    }

    pub fn search_by(&mut self, searcher: Option<Arc<Searcher>>, probe: &Schema, build: SchemaRef) {
        if searcher.as_ref().is_some_and(|it| it.condition.first_by.is_some()) {
            let pair = Sides { probe, build: &build }.places().into_iter().collect();
            self.carrier = Some(Carrier::new(pair, build));
        }
        self.searcher = searcher;
    }

    /// The rows of one of its inputs, narrow unless a search would read them.
    pub fn rows_of<'a>(&self, input: &'a Plan) -> &'a Plan {
        if self.searcher.is_none() { narrow_rows(input) } else { input }
    }

    /// Whether this task has a use for build rows that match nothing.
    pub fn yields_unmatched_build_rows(&self) -> bool {
        let settles = self.kind.preserves(Side::Build) && self.marks.is_none();
        settles && !matches!(self.kind, JoinKind::Semi(_))
    }
}

pub fn position(schema: &Schema, column: ColumnId) -> Result<usize> {
    let found = schema.column_with_name(&column.to_string()).map(|(position, _)| position);
    found.ok_or_else(|| internal_datafusion_err!("a join needs {column}, but has only {schema}"))
}

struct Sides<'a> {
    probe: &'a Schema,
    build: &'a Schema,
}

impl Sides<'_> {
    fn find(&self, side: Side, column: ColumnId) -> Result<(Field, Origin)> {
        let schema = if side == Side::Probe { self.probe } else { self.build };
        let position = position(schema, column)?;
        Ok((schema.field(position).clone().with_nullable(true), Origin::Column(side, position)))
    }

    fn output(&self, kind: JoinKind, column: ColumnId) -> Result<(Field, Origin)> {
        match kind {
            JoinKind::Mark(_, mark) if mark == column => {
                Ok((Field::new(column.to_string(), DataType::Boolean, true), Origin::Matched))
            }
            JoinKind::Semi(side) | JoinKind::Anti(side) | JoinKind::Mark(side, _) => {
                self.find(side, column)
            }
            JoinKind::Inner | JoinKind::Full | JoinKind::Outer(_) => {
                self.find(Side::Probe, column).or_else(|_| self.find(Side::Build, column))
            }
        }
    }

    /// Of the measures that come from `side` alone, the one whose copies are hardest to tell apart.
    fn watch(&self, join: &Join, side: Side) -> Option<Watch> {
        join.measures.first()?;
        let found =
            join.output.iter().filter_map(|&it| Some((it, self.output(join.kind, it).ok()?)));
        let (own, other): (Vec<_>, Vec<_>) = found
            .partition(|(_, (_, origin))| matches!(origin, Origin::Column(it, _) if *it == side));
        let pick = |is_wanted: &dyn Fn(&ColumnId) -> bool| {
            other.iter().filter(|it| is_wanted(&it.0)).map(|it| it.1.clone()).collect()
        };
        let watches = join.measures.iter().filter_map(|measure| {
            let has = |columns: &[(ColumnId, _)]| {
                columns.iter().any(|it| measure.columns.contains(&it.0))
            };
            (has(&own) && !has(&other)).then(|| Watch {
                measure: measure.id,
                side,
                telling: pick(&|it| !measure.inert.contains(it) && !measure.weights.contains(it)),
                weights: pick(&|it| measure.weights.contains(it)),
            })
        });
        watches.min_by_key(Watch::width)
    }

    /// All columns of the probe side, then all of the build side.
    fn places(&self) -> Vec<(Field, Origin)> {
        let places = |side, schema: &Schema| {
            let fields = schema.fields().iter().enumerate();
            fields.map(|(at, field)| (Field::clone(field), Origin::Column(side, at))).collect()
        };
        let places: [Vec<_>; 2] =
            [places(Side::Probe, self.probe), places(Side::Build, self.build)];
        places.concat()
    }

    fn residual(&self, predicate: Arc<dyn PhysicalExpr>) -> Result<Residual> {
        let places = self.places();
        let read = collect_columns(&predicate);
        for column in &read {
            if places.get(column.index()).is_none_or(|(field, _)| field.name() != column.name()) {
                return internal_err!("{column} of a residual is not bound to the pair's schema");
            }
        }
        let input = places.into_iter().enumerate().map(|(index, (field, origin))| {
            if read.iter().any(|column| column.index() == index) {
                (field, origin)
            } else {
                (Field::new(field.name(), DataType::Null, true), Origin::Blank)
            }
        });
        Ok(Residual { input: input.collect(), predicate })
    }
}
