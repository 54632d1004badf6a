//! Times in answers to Arrow's JDBC driver, whose getters are right only for a column in its JVM's zone.
//!
//! No header names that zone unless the URL does. Without one, times are sent as they are. The
//! forms here are only those of the stream. A `FlightInfo` keeps the query's own types, which the driver
//! reports to its program.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, make_array};
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type, Schema, SchemaRef, TimeUnit};
use arrow::error::ArrowError;
use arrow_flight::FlightData;
use arrow_flight::utils::flight_data_to_arrow_batch;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use hyper::header::HeaderMap;
use pivotwell_calendar::Zone;
use pivotwell_coordinator::blocking::blocking;
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_runtime::batch::{batch_of, cast_strictly};

use super::pages::{message, schema_message};

/// The zone in the driver's URL. The session's own may have been set to any other.
#[derive(Clone)]
pub struct JvmZone(Zone);

impl JvmZone {
    /// Java reads an offset with the other sign, and a name in other capitals as UTC.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let name = headers.get_all("timezone").iter().next_back()?.to_str().ok()?;
        let is_javas = |it: &Zone| it.is_utc() || it.fixed_offset().is_none() && it.name() == name;
        Zone::named(name).filter(is_javas).map(Self)
    }

    /// Converts `messages`, of which the first is `schema`. A client that only looks like the driver
    /// gets no value that means another time to it.
    pub fn convert(
        self,
        messages: BoxStream<'static, Result<FlightData>>,
        schema: SchemaRef,
        is_surely_jdbc: bool,
    ) -> BoxStream<'static, Result<FlightData>> {
        let field = |it: &FieldRef| {
            Field::new(it.name(), self.sent_type(it.data_type(), is_surely_jdbc), true)
        };
        let sent = Arc::new(Schema::new(schema.fields().iter().map(field).collect::<Vec<_>>()));
        let mut is_first = true;
        let convert = move |page: FlightData| {
            let (zone, schema, sent) = (self.clone(), schema.clone(), sent.clone());
            let is_schema = std::mem::take(&mut is_first);
            blocking(move || match is_schema {
                true => Ok(schema_message(&sent)),
                false => zone.page(&page, schema, sent),
            })
        };
        messages.and_then(convert).boxed()
    }

    pub fn converts_any(&self, schema: &Schema) -> bool {
        schema.fields().iter().any(|it| self.sent_type(it.data_type(), false) != *it.data_type())
    }

    fn sent_type(&self, own: &DataType, is_surely_jdbc: bool) -> DataType {
        use DataType::{Time32, Time64, Timestamp};
        let in_zone = |unit| Timestamp(unit, Some(self.0.name().into()));
        match own {
            Timestamp(_, Some(tag)) if **tag == self.0.to_arrow() => own.clone(),
            Timestamp(unit, Some(_)) => in_zone(*unit),
            _ if self.0.is_utc() => own.clone(),
            // The driver takes a time of day for an instant of 1970-01-01, and keeps its milliseconds.
            Time32(_) | Time64(_) if is_surely_jdbc => Time32(TimeUnit::Millisecond),
            Timestamp(..) | Time32(_) | Time64(_) => in_zone(TimeUnit::Microsecond),
            _ => own.clone(),
        }
    }

    fn page(&self, page: &FlightData, schema: SchemaRef, sent: SchemaRef) -> Result<FlightData> {
        let converted = flight_data_to_arrow_batch(page, schema, &HashMap::new()).and_then(|own| {
            let columns = own.columns().iter().zip(sent.fields());
            let columns = columns.map(|(column, field)| self.column(column, field.data_type()));
            batch_of(sent.clone(), columns.collect::<Result<_, _>>()?, own.num_rows())
        });
        message(&converted.map_err(Error::internal)?)
    }

    fn column(&self, own: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
        use DataType::{Int32, Int64, Time32, Time64, Timestamp};
        let in_micros = match own.data_type() {
            same if same == to => return Ok(own.clone()),
            Timestamp(_, None) => Timestamp(TimeUnit::Microsecond, None),
            Time32(_) | Time64(_) => Time64(TimeUnit::Microsecond),
            _ => return cast_strictly(own, to),
        };
        let clocks = cast_strictly(&cast_strictly(own, &in_micros)?, &Int64)?;
        let (per_unit, width) = if matches!(to, Time32(_)) { (1000, Int32) } else { (1, Int64) };
        let instants: Int64Array = (clocks.as_primitive::<Int64Type>())
            .unary(|clock| self.0.instant_at(clock).div_euclid(per_unit));
        let instants = cast_strictly(&(Arc::new(instants) as ArrayRef), &width)?;
        Ok(make_array(instants.to_data().into_builder().data_type(to.clone()).build()?))
    }
}

/// For a driver whose URL names a zone that is no [`JvmZone`].
pub fn refuse_times(columns: &Schema) -> Result<()> {
    use DataType::{Time32, Time64, Timestamp};
    let is_time = |it: &&FieldRef| matches!(it.data_type(), Timestamp(..) | Time32(_) | Time64(_));
    let Some(column) = columns.fields().iter().find(is_time) else { return Ok(()) };
    let message = format!(
        "Arrow's JDBC driver cannot read the times in \"{}\" unless its URL names the JVM's time zone",
        column.name()
    );
    Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_detail("Java reads the zone that it names otherwise, and would shift them by hours.")
        .with_hint("Spell it as Java does, as in timezone=UTC or timezone=Europe/Berlin."))
}
